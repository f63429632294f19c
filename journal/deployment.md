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
