#!/bin/sh
# Builds marrow-VERSION-OS-ARCH.tar.gz and its checksum file, and prints the archive's path.
# Usage: [GOOS=...] [GOARCH=...] scripts/release.sh [OUTPUT_DIRECTORY]
set -eu

repository=$(cd "$(dirname "$0")/.." && pwd)
mkdir -p "${1:-$repository/dist}"
output_directory=$(cd "${1:-$repository/dist}" && pwd)
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT

cd "$repository"
version=$(git describe --tags --match 'v*' --always --dirty 2>/dev/null || echo unversioned)
name="marrow-$version-$(go env GOOS)-$(go env GOARCH)"
CGO_ENABLED="${CGO_ENABLED:-0}" GOFLAGS="-trimpath $(go env GOFLAGS)" \
	go build -ldflags=-w -o "$staging_directory/$name/bin/" ./cmd/marrow ./cmd/marrow-pkcs11 ./cmd/marrow-lab
for path in README.md CHANGELOG.md docs journal benchmarks deploy examples scenarios; do
	if [ -e "$path" ]; then cp -R "$path" "$staging_directory/$name/"; fi
done

cd "$output_directory"
tar -czf "$name.tar.gz" --exclude node_modules --exclude '*_test.*' -C "$staging_directory" "$name"
if command -v sha256sum >/dev/null; then sha256sum "$name.tar.gz"; else shasum -a 256 "$name.tar.gz"; fi >"$name.tar.gz.sha256"
echo "$output_directory/$name.tar.gz"
