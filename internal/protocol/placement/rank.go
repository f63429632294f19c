package placement

const (
	// MaxRank is the highest epoch or LSN. A shard file holds 48 bits of an LSN.
	MaxRank = 1<<48 - 1
	// MaxPurgedRank is the highest rank that a tombstone passes on to the other names of its
	// group. A name with a higher one, which 16 years of commits would give it, is not purged.
	MaxPurgedRank = 3 * legacyRanksPerLoss / 4
	// MaxFloor is above every floor that a purge can cause, or that release 0.2.1 has stored after any of its 512 losses.
	MaxFloor = 513 * legacyRanksPerLoss
)
