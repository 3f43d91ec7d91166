# One server, and the `shoal` command. Build it from the root of the repository:
#   docker build --file deploy/Dockerfile --tag shoal .
# docs/servers.md says how to run it.

FROM rust:1-bookworm AS build
WORKDIR /src
COPY . .
RUN cargo build --release --locked --bin shoal

FROM debian:bookworm-slim
# An import from an object store needs the public authorities.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /src/target/release/shoal /usr/local/bin/shoal
RUN install --directory --owner=10001 --group=10001 --mode=700 /var/lib/shoal
USER 10001:10001
VOLUME /var/lib/shoal
EXPOSE 7400
ENV SHOAL_LOG_FORMAT=json
ENTRYPOINT ["shoal", "serve", "--listen", "0.0.0.0:7400", "--data", "/var/lib/shoal"]
