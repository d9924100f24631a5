# Build in the root of a checkout: docker build -f deploy/Dockerfile -t marrow .
# docs/containers.md has the other steps.

FROM golang:1.26 AS build
WORKDIR /source
# The bind mount keeps the checkout, and any keys in it, out of every layer.
RUN --mount=type=bind,target=. CGO_ENABLED=0 go build -trimpath -ldflags=-w -o /output/marrow ./cmd/marrow
RUN --mount=type=bind,target=. CGO_ENABLED=0 go build -trimpath -ldflags=-w -o /output/marrow-pkcs11 ./cmd/marrow-pkcs11
RUN mkdir -m 700 /output/lib /output/lib/marrow /output/lib/marrow-digests

# A PKCS#11 module needs a C library. This image is the base for one with your module: add --target pkcs11.
FROM debian:stable-slim AS pkcs11
COPY --from=build /output/marrow /output/marrow-pkcs11 /usr/local/bin/
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/ca-certificates.crt
USER 10001:10001
ENTRYPOINT ["/usr/local/bin/marrow"]

FROM scratch
COPY --from=build /output/marrow /usr/local/bin/marrow
# An S3-compatible archive and PostgreSQL are verified against these authorities.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/ca-certificates.crt
# A new named volume takes its owner from these directories.
COPY --from=build --chown=10001:10001 /output/lib /var/lib
ENV PATH=/usr/local/bin
USER 10001:10001
EXPOSE 7600 7601
ENTRYPOINT ["/usr/local/bin/marrow"]
CMD ["node", "--home", "/var/lib/marrow"]
