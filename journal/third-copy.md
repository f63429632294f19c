# The third copy of a checkpoint

## Problem

A checkpoint trimmed the log once two replicas had its batches. A replica that was 0.4 s late left acknowledged commits on two disks, and
a dead one did so until a standby had copied the shard. `TestRuleHintsAreBounded` shows it with the mutation "third copy of a batch".

## Options

Only the last was built. The sizes assume 2 million commits/s of 800 bytes, with one of three racks down.

| Option | Verdict |
|---|---|
| Wait for three replicas | A memtable of 8 MiB lasts 25 s at 400 commits/s. A promoted standby needs hours |
| Free the memtable, and trim the log later | The logs grow by 17 TB an hour, in three copies. A takeover would have to read them, or nodes would have to decode records |
| A standby applies the batch | It has no base for the deltas |
| **Another member stores the batch** | One more copy, of coalesced deltas, in place of the write that the replica did not take. Logs, takeovers and the client's memory are unchanged |

In each option the retained deltas need the late replica's disk as their base. No option can give older data a third copy faster than repair does.

## Details

- **Hints are the last resort.** A replica still pulls blocks if any peer has the version, so repair has one usual path.
- **An unfinished transfer is the hard case.** The late replica then has some blocks of a later version, and an older delta would make them fail their checksums.
  The replay reads each such block, and omits a delta that does not produce its checksum.
- **A hint that starts at a later part** would save restarting a large batch. It would rely on the late replica still having the earlier parts, which nothing records.
- **The bound.** A replica that stays up and never catches up, as on a full disk, is never replaced. The standby therefore copies the shard once that is smaller than the hints.
  A promoted replica's hints last until it has copied the shard. They are bounded only by that time and by the free space; a full member refuses, and the next one is asked.
- **Without a third member the checkpoint fails**, and the log keeps its copies. That needs three of five members to fail, which also stops the group's locks.
- **Three nodes have no hints.** The loss of two disks there also loses the majority of every lock.

## Measurements

`picket bench --databases 32 --rate 200` on five nodes on tmpfs, with one node stopped by `SIGSTOP` for 21 s, at a load average of 55. Every 3 s interval had 6,394 to 6,407 commits/s,
and the slowest commit took 25 ms. The hints held 14 MB after 14 s, and none after 21 s, when the promoted standbys had their copies. A rack at the fleet's size is not measured.
