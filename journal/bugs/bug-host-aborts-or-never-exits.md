# The extension aborted its host, kept it alive, or refused a child's opens

Found by models that tested the guards and the connectors.

| How it showed | Cause | Fix |
|---|---|---|
| Under `ulimit -v` of 2 GiB, about 165 readers ended the host with `out of memory` | Each reader keeps the commits above the checkpoint outside the budget, and the address space was checked only once | Under a limit, each read transaction first checks that the heap can grow by 96 MiB, and otherwise fails |
| After `pthread_exit` in `main`, the process never ended, and renewed its lease | The runtime's threads never end, and block all signals | The thread that starts them checks every second whether only they remain, and then calls `exit(0)` as POSIX specifies |
| A child whose first open found no free descriptor could never open a database | It had one attempt to start a runtime | Each open tries again, with the copy that is already loaded |
| The 17th generation of forks could not either | `dlopen` needs a new spelling of the path each time, and there were 16 | The path spells a counter in binary |

My first check of the address space mapped a probe, as the check at the first open does. I replaced it with a read of `/proc/self/statm` before testing it under load: the probes of concurrent readers could take
the space that the runtime needs at that moment. The check is no reservation, so the host's own allocations, or very many readers that grow at the same instant, can still exhaust the limit.

The cost is one `getrlimit` for each read transaction, a read of that file under a limit, and one `stat` a second.

`TestHostAtItsLimits` and `TestCHostEndsWithItsLastThread` show these. The first runs 20 generations.
It failed again at the 17th when another fix added two thread-local pointers: each copy of the library takes its static TLS from a fixed reserve of glibc. A bit mask in `call.c` replaced an array to make room.
