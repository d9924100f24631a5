#!/bin/sh
# Writes the Prometheus configuration of a node and its standby. docs/monitoring.md has an example.
set -eu

if [ $# -lt 3 ]; then
	echo "Usage: $0 HOME OUTPUT_DIRECTORY HOST:PORT..." >&2
	exit 2
fi
home=$1
output_directory=$2
shift 2
if [ ! -r "$home/api.token" ]; then
	echo "Error: HOME is $home, which has no readable api.token" >&2
	exit 1
fi

# Only the owner can read the directory, because it has the token.
mkdir -m 700 "$output_directory"
cp "$(dirname "$0")/alerts.yml" "$home/api.token" "$output_directory"
{
	echo "global: {scrape_interval: 15s, evaluation_interval: 15s}"
	echo "rule_files: [alerts.yml]"
	echo "scrape_configs:"
	echo "  - job_name: marrow"
	echo "    authorization: {credentials_file: api.token}"
	if grep -q '^[[:space:]]*tls_certificate_file' "$home/config.toml"; then
		echo "    scheme: https"
		if [ -e "$home/ca.crt" ]; then
			cp "$home/ca.crt" "$output_directory"
			echo "    tls_config: {ca_file: ca.crt}"
		fi
	fi
	echo "    static_configs:"
	echo "      - targets:"
	printf '          - "%s"\n' "$@"
} >"$output_directory/prometheus.yml"
if [ "$(id -u)" = 0 ] && id prometheus >/dev/null 2>&1; then chown -R prometheus: "$output_directory"; fi
echo "Wrote $output_directory/prometheus.yml"
