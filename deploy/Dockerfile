# From the repository root: docker build -f deploy/Dockerfile -t ordex .
# Run a meta member with -v /dev/shm:/dev/shm, so that its --runtime-dir outlasts the container.
FROM golang:1.26-bookworm AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY cmd cmd
COPY internal internal
RUN go build -o /ordex ./cmd/ordex

FROM debian:bookworm-slim
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /ordex /usr/local/bin/
RUN useradd --system --create-home --home-dir /var/lib/ordex ordex
USER ordex
WORKDIR /var/lib/ordex
VOLUME /var/lib/ordex
ENTRYPOINT ["ordex"]
