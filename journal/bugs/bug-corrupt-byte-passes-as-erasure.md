# One corrupt byte passed as the mark of an erased entry

Found by a model that read this journal for admitted faults, and then shown on the programs. With 0xe5 in the highest byte of an entry's size, a node skipped
that commit, zeroed it, and proved its disk complete. Beside the two other holders stopped, an open lost the commit under `healthy`.

## Cause

The mark must be one byte, so that no write can tear it, and no checksum covers it.

## Fix

Replay ignores the mark while the payload matches its checksum. Such an entry is either live, or as harmless as just before its erasure, which a crash could always leave.
A marked entry with another payload counts as erased only if one of its sectors is zeroed, as by any interrupted erasure. Otherwise it is damage.
All four logs share this code. A checksum for the mark would have needed a new format, and a write of two fields that can lie in two sectors.

## Cost

Replay hashes the payloads of erased entries. The format is unchanged.

## Tests

`TestCorruptByteIsNoErasureMark`. `TestErasureSurvivesFaultAtEveryOperation` covers the interrupted erasures.
