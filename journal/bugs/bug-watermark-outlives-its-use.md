# Two faults that fixes of the watermark introduced

Found by a model that tested those fixes before their release.

- **An emptied cluster never started.** A disk behind its watermark now counts as old, and the watermark in memory outlives the data directory. With every directory deleted, each new disk was "old".
  An empty disk is no longer compared with the watermark; it is no source anyway. Test: `TestEmptiedClusterStartsAgain`.
- **The upgrade discarded the watermark in memory**, because its format version is part of the file's name. A crashed node of 0.2.0 that restarted upgraded beside two stopped nodes did not vote.
  The node now cuts and renames that file. Test: `TestWatermarkMemoryOfVersion1IsRead`.

Cost: none.
