# Deployment from the manual

## Problem

The tests ran `cluster init` with well-formed input only, and nothing had ever started the systemd units. The manual was followed once more, from the
release files, by a model that had written none of it.

## Input that was accepted and wrong

| Input | What happened | Now |
|---|---|---|
| `rack=a ,data=...`, or `rack=a # comment` | The rack was `a ` or `a # comment`, a rack of its own. Two copies could share a real rack, with a healthy status | Spaces and comments are dropped. Other stray characters are errors |
| A rack on only some nodes | The same | An error |
| `10.0.0.300`, `"host"`, `host;rack=a`, `0.0.0.0`, `data=~/x` | Written to the configuration | An error with the file and line |
| `add-node` with an address in use, or one data directory for two servers | Written to the configuration | An error |
| `add-client --prefix "$UNSET"` | A certificate for every database | An error |
| A node with another node's certificate | It started, and logged only that peers had rejected it | It exits and names both identities |
| `db import DIRECTORY tenants` | Names such as `tenants7.db` | An error that suggests `tenants/` |
| `db import FILE tenants/`, `db export NAME -` | A database named `tenants/`, a file named `-` | The base name is appended; an error |

Semicolons, tabs, quotes and CR line ends in a server list stay errors: a second syntax would gain little. Of 77 variants of the three JSON files, 39 gave
the same result and 37 an error that names the cause. In the last, `stripe_size` is `null`, which loads as 0 and which the monitor checks when it starts.

## systemd

Debian 12 from debootstrap, under QEMU's software emulation with 4 cores, and with every server on its own loopback address. The units needed no change.

| Step | Result |
|---|---|
| `apt install` of the package, `systemd-analyze verify`, `enable --now` of 3 monitors and 5 nodes | Running as `picket`, with a limit of 1,048,576 files |
| A restart of each of the 8, a SIGKILL of a node, new certificates and a reinstallation, under one writer | All 432 commits present. systemd restarted the killed node |
| Reboot | Healthy unattended, and `integrity_check` passes |
| `stop` of monitors with and without a quorum | 0.3 to 2.5 s, each with the result `success` |
| `apt remove` | Services stopped, configuration and data kept |
| The archive's units; a data directory on its own mount, with `RequiresMountsFor` | Running; starting the node mounted the disk |

Two failures came from the manual. The default data directory is beside the configuration, in `/etc`, which the units make read-only. And `picket` cannot
create a directory on a disk that root has mounted. The manual now covers both. Separate machines under systemd remain untested.

## A client on older nodes

The pre-release nodes close a connection that asks for the read lane. A new client opened its database, retried the first read for 10 s, and reported
"disk I/O error"; the cause in `sqlite3_log` was cut off before it said "EOF".

| Option | Result |
|---|---|
| Raise the ALPN version | Rejected: without a fallback, new and old nodes could not talk during a rolling upgrade |
| A new status or an explicit refusal from the server | Rejected: the servers that need it are already installed |
| The client explains the three existing refusals: the ALPN alert, a close instead of the lane's echo, and an undecodable request | Chosen |

A close is also what a stopping server does, so that message names both causes, and the client still retries for 10 s.

## A leaked key

A certificate was valid for five years, and the authority could not be replaced either, since its hash is the cluster ID in every data directory.
The only remedy was a new cluster.

| Option | Result |
|---|---|
| Rotate the authority | Rejected: it changes every file on every machine twice, and needs another cluster ID |
| A CRL, or a list of serial numbers | Rejected: `renew` keeps no record of the certificates that it replaces, and the leaked one may be among them |
| A list in the cluster map | Rejected: it would need no restart, but changes a format, and open connections would need to be found and closed |
| A line in `authority.crt` that covers an identity's certificates up to an expiry | Chosen: every server already gets that file, and the restart ends open connections |

The cost is that all names with one role and prefix need new keys. A release without this feature ignores the line, which the procedure's last step shows.

## The manual, once more

With three nodes in three racks and three monitors, each with only its own four files, these procedures worked as written: `init`, `add-node`, a revocation, a new disk, a
new monitor, `restore-map`, a drain and an export. Two things misled. After a failed `.open` the `sqlite3` shell continues in memory, so the README's command
prints its result and exits with 0 without a cluster, after one line of error. And the manual did not say that an app server's certificates go in a subdirectory.
A new node joined 88 empty groups in 5 s, so 4,096 groups take minutes even without data.

## A rolling upgrade

From `b2f6288` to `6bbc726`, with 5 nodes and 3 monitors on a tmpfs. Four Python writers with the old extension, two of them in WAL mode, made small commits and
some of 1,500 rows, and reopened with an empty cache every 200 commits. Two writers with the new extension joined at the end. Both extensions then checked every row.

| Order | Commits | Failed or wrong | Slowest transaction |
|---|---|---|---|
| Nodes, then monitors | 15,937 | 0 | 2.2 s |
| Monitors, then nodes, one of them with an empty disk | 18,699 | 0 | 1.6 s |

The cores were shared with other tests, so the times are upper bounds.
