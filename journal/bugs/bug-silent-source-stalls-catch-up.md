# One silent source stalled a catch-up

**Found by** a model that tested databases of several gigabytes.

**Symptom.** Two restarted nodes copied the chunks of a transaction of 1.2 GB. When their source was paused, the copy fell from about 240 to 5 MiB/s,
and the group had no majority for 275 s, with four of five nodes running.

**Cause.** `copyChunk` asked the sources in the same order for every chunk. It dropped a timeout if the next source had the chunk, so the catch-up neither failed nor avoided that source.

**Fix.** It asks the source with the fastest previous answer first, and one that has failed last. That also covers a source that is slow but within the timeout.
The duration alone would not do: after a failed handshake the transport refuses calls at once for a moment, so a silent source would look fast.

With only that, the open took 29 s: the catch-up ended by asking all sources for their checkpoints, failed at the silent one, and began again. It now asks only if it has skipped a chunk.
With two of the three sources paused, the open took 20 s in both of two runs. Each costs one timeout of 8 s.

**Other places.** The payloads of records leave a source at its first error. The headers of the next database then fail the catch-up, which selects new sources. A client hedges its reads of chunks.

**Not done.** Copying several chunks at a time. An unavailable group copies 64 databases at once, and each further chunk in flight would cost 64 MiB.

**Cost.** None.

**Test.** `TestCatchUpAsksSilentSourceForOneChunk` in `test/simulation`: 1 request to the silent source, and 8 before.
