package placement

import "strings"

// Users cannot form these names, because the separators are control characters:
//
//	lock name:  database name [snapshotSeparator label]
//	shard name: lock name [originSeparator origin]
//
// The origin of a clone or a snapshot is the name of the database that its line of copies started from. It
// selects the groups of the shards and seeds the checksums of the blocks, so that all copies can share files.
const (
	snapshotSeparator = "\x1f"
	originSeparator   = "\x1e"
)

// GetSnapshotName returns the lock name of a snapshot.
func GetSnapshotName(database, label string) string { return database + snapshotSeparator + label }

// SplitSnapshotName is the inverse of GetSnapshotName. For any other lock name, database is that name.
func SplitSnapshotName(lockName string) (database, label string, isSnapshot bool) {
	return strings.Cut(lockName, snapshotSeparator)
}

// GetShardName returns the name of the shards of a database or snapshot. origin is empty unless it is a copy.
func GetShardName(lockName, origin string) string {
	if origin == "" {
		return lockName
	}
	return lockName + originSeparator + origin
}

// SplitShardName is the inverse of GetShardName.
func SplitShardName(shardName string) (lockName, origin string, hasOrigin bool) {
	return strings.Cut(shardName, originSeparator)
}

// GetLockName returns the name of the lock object that the shards called shardName belong to.
func GetLockName(shardName string) string {
	lockName, _, _ := SplitShardName(shardName)
	return lockName
}

// GetFamilyName returns the name that is common to all shards which can share files with those called shardName.
func GetFamilyName(shardName string) string {
	if _, origin, hasOrigin := SplitShardName(shardName); hasOrigin {
		return origin
	}
	return shardName
}

// GetDatabaseName returns the database that a lock name or a shard name belongs to.
func GetDatabaseName(name string) string {
	database, _, _ := SplitSnapshotName(GetLockName(name))
	return database
}

// IsOfOrigin reports whether shardName belongs to the database that its family began with, or to a snapshot of that.
func IsOfOrigin(shardName string) bool { return GetDatabaseName(shardName) == GetFamilyName(shardName) }
