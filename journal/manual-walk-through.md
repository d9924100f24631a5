# Following the manual as a new operator

## The problem

Tests ran the manual's shell blocks, but on one machine, as one user, on loopback, and with `chown` and `systemctl` stubbed. Nobody had followed the pages in order
on separate hosts. An earlier trial counted 26 manual steps and 16 concepts for a validator with a standby, a backup and monitoring, and the goal was half the steps.

## Method

A model that had read neither the source nor the journal followed the README and `docs/` of commit c5230ec8, and typed the commands as printed.
Six hosts were mount, PID and network namespaces on a bridge, each with its own `/etc`, `/var/lib` and `/dev/shm`. A power cut killed a host's namespace.
systemd did not run: a stand-in for `systemctl` applied a unit's command, user, umask, environment, and read-only and writable paths. Everything was run once, on crowded cores.

The walk covered both installations, a launch by four firms, a standby, an archive directory, Prometheus, a gateway, backup and restore, a power cut with tmpfs stores and one with persistent ones,
an upgrade from 5a69bec9, and every shell block of the pages for payers. No step lost data or gave a wrong answer. All faults were between the steps.

The second walk repeated the changed pages, the power cut with persistent stores and the upgrade. It added a PostgreSQL store, a certificate renewal, both key replacements, and a restore from keys alone.
That network then ran for 35 minutes, until all four archive nodes had attested the first group and `archive verify` passed. An S3 archive and encrypted keys under systemd were not walked.

## What failed

| Step | What happened | Cause | Fix |
| --- | --- | --- | --- |
| Install | The page needed `marrow` in `/usr/local/bin`, and the first page put it into `$HOME`. | Two pages, each complete by itself | `deploy/install.sh` |
| Install | The block installed a genesis directly after `init`, and waited for `active` without a registration. It worked for neither a founder nor a joiner. | The missing steps were in a rehearsal for one machine. | One sequence for a joiner, and a table of variations |
| `marrow status` | `Client sent an HTTP request to an HTTPS server` | Monitoring needs TLS, and the local client then needs four variables. The runbook named two. | `--home`, `MARROW_HOME` |
| Register | The manual keeps the owner key off the node, but `genesis entry` and `validator register` needed it beside the node's secret keys. | They read public keys from the home. | `keys show HOME`, `--node-keys` |
| Join | `init --genesis` could not check the published hash. | Only `genesis install` had the flag. | `init --hash` |
| Launch | The rehearsal's genesis named no currency, so ISO 20022 needed `--currency` for good. | The example | It passes `--currency EUR`. |
| Launch | `status --wait active` was silent until its timeout, while the network waited for a confirmation. One timeout read `timed out after 3s: timed out after 3s`. | No progress; a cause that was printed twice | A note every 10 s; printed once |
| Standby | The node waited 30 s, and then ran on tmpfs. | "Create an empty store" meant a subdirectory with the node's owner. | The script creates it, and refuses a volume that is not mounted. |
| Standby | Clients and Prometheus refused its certificate. | It had only the first host's name, and the remedy was three more steps on another page. | The example names both hosts from the start. |
| Restore, upgrade | `status --wait active` timed out on a healthy host. | Its standby had taken over. | `--wait ready` |
| Archive | `read-only file system` | The unit allowed no path for an archive. | It allows `/var/lib/marrow-archive`. |
| Archive | "At least 3 stores attest the blocks through height 0" | One sentence for all cases | Another one before the first attestation |
| Add a digest store | `status` said that the new store fails. | The digest moves at the next signature. | The page says so. The warning stays, because it is true for that slot. |
| PostgreSQL store | `permission denied` for the password | The file is written before the node's user exists. | The script gives it to that user. |
| Gateway | `tls.key` and `directory.csv` did not exist. The unit then failed on the node's certificate. | No command created them, and the systemd row omitted `ca.crt` and `api.token`. | Complete commands |
| Gateway | The first `curl` got 409 `id_conflict`. | It reused `invoice-1` of the first page, with another memo. | `invoice-2` |
| ISO 20022 | The example paid a file that did not exist. | | `examples/iso20022`, which a test pays |
| Changelog | The upgrade steps were spread over eleven sections of features, and lacked several removed Go names. | Each change had added its own. | Six ordered steps and a table per reader, compared with the flags, metrics and exported names of 5a69bec9 |

## The files in deploy/

| File | Check | Result |
| --- | --- | --- |
| Both units | `systemd-analyze verify` and `security` of version 252 | No error; exposure 1.6 and 1.5 |
| The node's unit | 15 s of `strace` against its filters | All 63 system calls and both address families are allowed. |
| The gateway's unit | SIGQUIT, which ends a Go program as a panic does | **Exit code 2, which `RestartPreventExitStatus` takes for a wrong PIN.** A crashed gateway stayed down. With `GOTRACEBACK=crash` it aborts instead. |
| The image | Its program alone in a read-only root, as user 10001, with each container's arguments, variables, mounts and modes | Node, `confirm-intact`, gateway and statements work. **`--time-zone` failed**, since the image has no zone files. The program now embeds them. |
| The manifests | A Kubernetes 1.34 API server and controller manager, with strict validation and the `restricted` standard | Accepted; pods and claims are created. |
| The dashboard | Its 31 queries against Prometheus, for an active host and a standby | All have results. Two need a first request. |

No container engine, kubelet or Grafana ran, so the image's build and the dashboard's layout are unchecked.

## Variants of users' files

About 470 rewritten copies of a CSV file, a workbook, a pain.001, a pacs.008, a directory, a list of IDs, a gateway's JSON request, `config.toml`, and key, genesis, entry and receipt files
gave no wrong amount, account or ID. For `config.toml` only acceptance was compared. Each refusal named its cause, with one exception. In `--ids-file`, a trailing space made an ID `unknown`,
with the advice to repeat the command. Trimming would be a guess, because IDs may differ by a space, so the result now names the spaces.

## Steps

A step is one command, one edited file, one mount, or one copy between machines. The earlier count of 26 has no recorded rule, so both columns use this one. The validator joins a running network.

| Part | Before | After |
| --- | --- | --- |
| First host | 12: mount, unpack, copy the program, `useradd`, `init`, `genesis install`, `chown`, copy the unit, export variables, register, enable, wait | 5: mount, unpack, `install.sh init`, register, wait |
| Backup | 1 | 1 |
| Standby | 16: add its address, mount, unpack, copy the program, `useradd`, create the home, create the store, copy the unit, copy the backup, `restore`, create a certificate, install it, distribute its authority, enable, export variables, wait | 4: mount, unpack, copy the backup, `install.sh restore` |
| Monitoring | 5: copy the rules, copy the token and the authority, write the job, start Prometheus, import the dashboard | 3: `configure-prometheus.sh`, start Prometheus, import the dashboard |
| Total | 34 | 13 |

The script alone saves 12 steps, naming both hosts from the start 4, `--home` 2, `configure-prometheus.sh` 2, and `init --hash` 1. An owner key on another machine adds 2.
The script starts a node before its registration. That saves a step, and costs the other nodes warnings of refused handshakes until then.
In the second walk, the first host's commands took 9 s, and the standby's 0.4 s.

The concepts fell only from 19 to 12. These remain: the home, the genesis and its hash, the owner key, the deposit, peer addresses, API host names, another node's URL with its token and authority, the digest store, the backup, the standby,
Prometheus and the dashboard. These are no longer needed: the service's user and file owners, the unit, the store's subdirectory, the validator's index, the connection variables, certificate renewal, and the scrape job with its rules.

## Options

| Option | Decision |
| --- | --- |
| Use `/var/lib/marrow` whenever it exists | Saves a flag, but a root of trust would be chosen silently, also for a devnet on that machine. Rejected. |
| Set `MARROW_HOME` in `/etc/profile.d` | Other users cannot read the home, so their commands would fail. Rejected. |
| Send the home's token to any `--node` | Another member's node would learn it. The token goes only to the home's own node. |
| Verify the local node with `ca.crt` | Fails after a renewal, and with a bank's own authority, whose certificate does not name loopback. The client trusts the home's certificate itself. |
| A default digest directory without a volume | Saves both mounts. But a machine's snapshot would restore the store with the home, which is the one case that can fork the ledger. The script requires a mount point, or an explicit store. |
| Let `marrow restore` create the store | It cannot tell an unmounted volume from a mounted one at an arbitrary path. The script knows its mount point. |
| A Debian package | Saves the unpacking, on one family of distributions. Not built. |
| `marrow install` in Go | The program would embed the unit and call `useradd`. Operators can read and adapt 100 lines of shell. |
| Write `node.pub` into each home | It would be stale after a change of keys, and absent from existing homes. A command prints it. |
