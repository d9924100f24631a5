#!/bin/sh
# Installs a node as the systemd service marrow. docs/operations.md has examples.
set -eu

usage="Usage, as root:
  $0 init [FLAG...]                      a new node; the flags are those of 'marrow init'
  $0 restore BACKUP_DIRECTORY [FLAG...]  a standby or a replacement; the flags are those of 'marrow restore'
  $0 upgrade                             this release, for an installed node"
release_directory=$(cd "$(dirname "$0")/.." && pwd)
program_directory=/usr/local/bin
unit_path=/etc/systemd/system/marrow.service
home=/var/lib/marrow
digest_volume=/var/lib/marrow-digests
digest_store=$digest_volume/store

exit_with_error() {
	echo "Error: $2" >&2
	exit "$1"
}

# A store on the root file system would be part of the machine's snapshots, and would hide their restore.
require_digest_volume() {
	mountpoint -q "$digest_volume" ||
		exit_with_error 1 "$digest_volume is not a mount point: mount a volume there that is never restored$1"
}

install_release() {
	id marrow >/dev/null 2>&1 || useradd --system --user-group --home-dir "$home" --shell /usr/sbin/nologin marrow
	install -m 755 "$release_directory/bin/marrow" "$release_directory/bin/marrow-pkcs11" "$program_directory"
	if [ -e "$unit_path" ] && ! cmp -s "$release_directory/deploy/marrow.service" "$unit_path"; then
		cp --backup=numbered "$unit_path" "$unit_path.previous"
		echo "The former unit is now $unit_path.previous. Move your own changes of it into 'systemctl edit marrow'."
	fi
	install -m 644 "$release_directory/deploy/marrow.service" "$unit_path"
	systemctl daemon-reload
}

create_private_directory() {
	install -d -m 700 "$1"
	chown marrow: "$1"
}

wait_until_ready() {
	"$program_directory/marrow" status --home "$home" --wait ready --timeout 10m
}

install_new_node() {
	[ ! -e "$home/config.toml" ] || exit_with_error 1 "$home already has a node: use 'upgrade', or move that home away"
	case " $* " in
	*" --digest-store "* | *" --digest-store="* | *" --observer "*) ;;
	*)
		require_digest_volume ", or pass another --digest-store"
		set -- "$@" --digest-store "$digest_store"
		;;
	esac
	install_release
	if mountpoint -q "$digest_volume"; then create_private_directory "$digest_store"; fi
	create_private_directory "$home"
	"$program_directory/marrow" init --home "$home" "$@"
	chown -R marrow: "$home"
	password_path=$(sed -n "s/^digest_store_password_file = '\(.*\)'$/\1/p" "$home/config.toml")
	if [ -n "$password_path" ]; then chown marrow: "$password_path"; fi
	if [ -e "$home/genesis.json" ]; then
		systemctl enable --now marrow
		echo "The service marrow is running, and connects once the node is registered."
	else
		echo "Once the home has its genesis, start the node with: systemctl enable --now marrow"
	fi
}

install_backup() {
	[ -e "$1/config.toml" ] || exit_with_error 1 "BACKUP_DIRECTORY is $1, which has no config.toml"
	if grep -q "^[^#]*$digest_store" "$1/config.toml"; then require_digest_volume ""; fi
	install_release
	if mountpoint -q "$digest_volume"; then create_private_directory "$digest_store"; fi
	create_private_directory "$home"
	"$program_directory/marrow" restore --home "$home" "$@"
	systemctl enable --now marrow
	wait_until_ready
}

upgrade_node() {
	[ -e "$home/config.toml" ] || exit_with_error 1 "$home has no node: use 'init' or 'restore'"
	install_release
	systemctl restart marrow
	wait_until_ready
}

case "${1:-}:$#" in
init:*) action=install_new_node ;;
restore:1) exit_with_error 2 "$usage" ;;
restore:*) action=install_backup ;;
upgrade:1) action=upgrade_node ;;
*) exit_with_error 2 "$usage" ;;
esac
shift
case " $* " in *" --help "* | *" -h "*) exit_with_error 2 "$usage" ;; esac
[ -w "$program_directory" ] || exit_with_error 1 "$program_directory is not writable: run this script as root"
[ -x "$release_directory/bin/marrow" ] && [ -x "$release_directory/bin/marrow-pkcs11" ] ||
	exit_with_error 1 "$release_directory/bin lacks the programs: in a checkout, run 'go build -o bin/ ./cmd/...'"
"$action" "$@"
