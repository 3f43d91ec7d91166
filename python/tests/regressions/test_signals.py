"""What a server and the commands tell an operator can be believed."""

import http.client
from contextlib import closing

from cluster import eventually, free_ports
from servers import command

NAME = "a\x1b[2J\rb"


def test_a_server_is_not_ready_while_the_catalog_has_no_majority(servers):
    def readiness():
        with closing(http.client.HTTPConnection(cluster.addresses[0])) as connection:
            connection.request("GET", "/ready")
            return connection.getresponse().status

    cluster = servers(3).up().load()
    eventually(lambda: readiness() == 200)
    cluster.kill(1, 2)
    eventually(lambda: readiness() == 503)
    cluster.start(1, 2)
    eventually(lambda: readiness() == 200)


def test_control_characters_stay_text_in_errors_and_logs(servers):
    cluster = servers(1)
    cluster.data = lambda _: cluster.folder / NAME
    cluster.up().stop(0)
    (cluster.data(0) / "identity").write_text("damaged")
    cluster.up()
    other = f"127.0.0.1:{free_ports(1)}"
    place = ["--data", cluster.data(0), "--listen", other, "--cluster", other]
    for text in cluster.log(0), command("serve", *place).stderr:
        assert r"a\u{1b}[2J\rb" in text
        assert "\x1b" not in text
