# Log compaction and the full disk

## Problem

Most entries die within seconds, but one idle database must not pin a segment. Disk use has to fall after a large
transaction, an idle node must write nothing, and fences and checkpoints must work on a full disk, since only they free space.

## Oldest first, or emptiest first

Releasing the emptiest segment copies the least, but then a tombstone has to stay live for as long as any older segment
might hold an entry that it cancels. Releasing strictly the oldest needs no such tracking, and makes a missing segment
obvious. I chose oldest first without measuring the other. Compaction starts when dead bytes exceed three times the live
bytes plus four segments, which bounds the log at about four times its live size and leaves short-lived records uncopied.

The log decides when; the owner finds the live entries in its index. Scanning the segment instead would read mostly dead
bytes, and could not get past a corrupt entry. Reads of neighbouring entries are merged into one request.

## Spare segments

An append never blocks, so it needs prepared space or fails with `StatusOverloaded`. The spare space starts at three
segments and doubles, up to 16, whenever appends use half of it. Released files wait in a pool, so that a log that
oscillates does not zero new ones, and are deleted after 5 to 10 s without use.

Measured on the shared development VM, one run each:

| | |
|---|---|
| New lock store | 25 MB, opened in 0.31 s at a load average of 45-65 |
| 2 GiB of chunks, then a checkpoint | 2,129 MB, and 41 MB when measured 23 s later |
| Commit log growing at 117 MB/s to 330 MB | no append refused |

## The reserve

Payloads leave three prepared segments, entries without a payload leave one and a quarter, and compaction may take
all, because it is what restores the others.

Two first guesses were wrong.

- The chunk log had no reserve, as it holds no fences. But one live chunk at its head then pins everything behind it on a
  full disk. It now has a reserve while it has live entries.
- The reserve was two segments, and on a full disk compaction started when a sixteenth of the log was dead. A test that kept
  writing small entries used up the reserve before that threshold, after which no checkpoint could be stored. Now the use
  of half a segment of the reserve starts a pass over the whole log, however little it gains. Only appends trigger it, so
  it ends on an idle node.

## Full, or about to have space

Once the log had failed to create a file, every append without prepared space got `StatusDiskFull`, also while its own dead segments were about to be reused.
The lock store's full-disk test found that, and was at first slowed down instead. Such an append now gets `StatusOverloaded`, for which blocking callers wait, if:

- the oldest segment is dead, or a released file is not reused yet; or
- compaction is due, the dead bytes without padding cover what the append lacks, and the last two evacuations have not both failed.

The bounds keep a full disk visible. A pass that only restores the reserve can copy gigabytes and gain little, hence the test of the dead bytes. One failed evacuation is normal, since a chunk
is indexed after its append. After the second, 250 ms later, the status is `StatusDiskFull` again.

| `TestFullDiskAcceptsFencesAndRecoversAfterACheckpoint` without the pause, 8 processes on 4 cores | Failures |
|---|---|
| Before | 393 of 1,000 |
| After | 0 of 4,000 |

The shard log has only the first case. Its writers wait under a shard's write lock, which the evacuating fold needs, so waiting for compaction would deadlock. Compaction's own appends are excluded for the same reason.

My first version woke the maintenance goroutine at each such refusal, as for any other overload. That goroutine then woke the waiter, in a busy loop until compaction ended.
The lock store's test passed with it. A directed test with a slow evacuation hung, because the simulated clock never advanced.

## Padding of copies

Seed 42026652 of release 0.2.1 grew to 122 GiB. A flush is padded to a sector, and padding is dead. A fold waits for the flush of its small header, so compacting the shard log
added as much padding as it freed: 5,047 live bytes kept about 190,000 dead ones, against a limit of 146,213. The seed had a disk latency of 0, which stopped the simulated clock and with it the garbage collection.
A real idle store with 50,000 shards folded about 4,000 times a second.

| Option | Verdict |
|---|---|
| Share flushes among folds | The padding still depends on timing, so it bounds nothing |
| Allow the shard log one sector for each live entry | It ends that loop. But unfolded parts are live entries too, so their padding would never start a compaction. It also misses the other logs |
| Count the padding of flushes that contain a copy, up to one sector for each live entry | Chosen. After one pass over an idle log all dead bytes are counted, whatever the owner does |

The first guess was that the other logs are safe, since their compactions do not wait for flushes. But the end of a flush starts the next one if an entry is pending. An owner that reads each entry before it copies it,
as those of the hint log and the chunk log do, then gets one flush for each copy if a read takes about as long as a flush. `TestCompactionEndsDespiteItsOwnPadding` shows both loops with a minimal owner.
The count is not stored, so a restart can cost one more pass.

## Freeing files in steps

On a file system mounted with `discard`, deleting one 8 MiB file stalled the disk for 2-6 ms. Surplus files were deleted all together, and
runs that followed a bulk load had one stall of 50-90 ms about 6 s later. A file is now truncated by 1 MiB at a time, with a pause of 15 times
the duration of the step, so a disk that does not discard frees them almost at once. A file that has not begun to shrink can still be reused.
