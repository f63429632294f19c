# A host that closed its descriptors after the load hung

Found by a model that tested the clients. A program loaded the extension, closed every descriptor from 3 on without a fork, and opened its own files. Its first open never returned, and one of its files had gained 8 bytes.

The load started the Go runtime and created the eventfd of the hand-off. The next call wrote its notification to that number, which the host had reused, and waited for an answer.

The runtime now starts at the first call into Go. The load only checks the address space. A failed start gives `SQLITE_IOERR` with its cause, and the next call tries again.
Replacing a lost eventfd would not have been enough: the runtime's poller has lost its descriptor too, and Go aborts when it notices that. For the same reason, a host must keep the descriptors from its first open on, as it must keep SQLite's own.

The first version let the descriptor of the library file, which a forked child copies, take the place of a closed stdin. `TestHostProcess/close_standard_streams` caught that.

The first open now includes the start of the runtime. `TestHostAtItsLimits/close_descriptors_after_load` shows the bug.
