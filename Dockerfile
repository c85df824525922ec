# The image of docs/operators/containers.md: Debian, with the package that `make package` makes.
#
#     docker build --tag tallydb .
#     docker build --tag tallydb --build-context dist=target/dist .    # after `make package`
ARG BASE=debian:bookworm-slim

FROM rust:1.95-bookworm AS build
RUN rustup component add clippy rustfmt
WORKDIR /src
COPY . .
RUN make package

FROM scratch AS dist
COPY --from=build /src/target/dist /

FROM $BASE
# chrony is for the time server, and curl for health checks. The user's number must not change, since volumes keep it.
RUN --mount=type=bind,from=dist,target=/mnt \
    useradd --uid 7400 --user-group --home-dir /var/lib/tallydb --shell /usr/sbin/nologin tallydb \
    && apt-get update \
    && DEBIAN_FRONTEND=noninteractive apt-get install --yes --no-install-recommends \
        ca-certificates chrony curl systemd-standalone-sysusers tini /mnt/*.deb \
    && rm -r /var/lib/apt/lists/*
USER 7400:7400
WORKDIR /var/lib/tallydb
ENV TALLYDB_DATA_DIR=/var/lib/tallydb/node
EXPOSE 5432 7400 7401 7402 7403 7403/udp
# The first process of a container ignores every signal that it has no handler for, so tini takes that place.
ENTRYPOINT ["tini", "--", "tallydb"]
CMD ["--help"]
