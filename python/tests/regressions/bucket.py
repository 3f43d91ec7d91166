"""A read-only stand-in for S3 on loopback. Unlike a file system, it can hold any key."""

import threading
from collections.abc import Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, unquote, urlsplit
from xml.sax.saxutils import escape

URL = "s3://data"


def listing(objects: dict[str, bytes], prefix: str, is_shallow: bool) -> bytes:
    keys = sorted(it for it in objects if it.startswith(prefix))
    entries = [
        f'<Contents><Key>{escape(key)}</Key><Size>{len(objects[key])}</Size><ETag>"1"</ETag>'
        "<LastModified>2024-01-01T00:00:00Z</LastModified></Contents>"
        for key in keys
        if not (is_shallow and "/" in key[len(prefix) :])
    ]
    return f"<ListBucketResult>{''.join(entries)}</ListBucketResult>".encode()


@contextmanager
def serve(objects: dict[str, bytes]) -> Iterator[dict[str, str]]:
    """Serves the bytes of each key, and gives the environment variables that a client needs."""

    class Handler(BaseHTTPRequestHandler):
        def log_message(self, *_: object) -> None:
            pass

        def reply(self, code: int, body: bytes = b"", span: str | None = None) -> None:
            self.send_response(code)
            self.send_header("Content-Length", str(len(body)))
            self.send_header("ETag", '"1"')
            self.send_header("Last-Modified", "Mon, 01 Jan 2024 00:00:00 GMT")
            if span:
                self.send_header("Content-Range", span)
            self.end_headers()
            self.wfile.write(body if self.command == "GET" else b"")

        def do_GET(self) -> None:
            url = urlsplit(self.path)
            asked, key = dict(parse_qsl(url.query)), unquote(url.path).removeprefix("/data/")
            if "list-type" in asked:
                self.reply(200, listing(objects, asked.get("prefix", ""), "delimiter" in asked))
            elif key not in objects:
                self.reply(404)
            elif "Range" not in self.headers:
                self.reply(200, objects[key])
            else:
                first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
                part = objects[key][first : last + 1]
                self.reply(206, part, f"bytes {first}-{first + len(part) - 1}/{len(objects[key])}")

        do_HEAD = do_GET

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield {
                "AWS_ENDPOINT_URL": f"http://127.0.0.1:{server.server_port}",
                "AWS_ALLOW_HTTP": "true",
                "AWS_ACCESS_KEY_ID": "none",
                "AWS_SECRET_ACCESS_KEY": "none",
                "AWS_REGION": "us-east-1",
                "NO_PROXY": "127.0.0.1",
            }
        finally:
            server.shutdown()
