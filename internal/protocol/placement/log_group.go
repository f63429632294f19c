package placement

// LogGroup names the group that stores a part of one database's commit log: HomeGroup, or 1 plus the index of any other group.
type LogGroup uint32

// HomeGroup is the group of the database's lock object, in which its log starts.
const HomeGroup LogGroup = 0

// MovableLogVersion is the cluster version from which a log may leave its home group.
const MovableLogVersion = 2

// GetLogGroup returns the LogGroup by which the database called name refers to index.
func (l Layout) GetLogGroup(name string, index GroupIndex) LogGroup {
	if index == l.GetLockGroup(name) {
		return HomeGroup
	}
	return LogGroup(index + 1)
}

// ResolveLogGroup is the inverse of GetLogGroup. Its result is in range also for a group that an earlier release has stored unchecked.
func (l Layout) ResolveLogGroup(name string, group LogGroup) GroupIndex {
	if group == HomeGroup {
		return l.GetLockGroup(name)
	}
	return l.ResolveMovedGroup(group)
}

// ResolveMovedGroup is ResolveLogGroup for a group other than HomeGroup.
func (l Layout) ResolveMovedGroup(group LogGroup) GroupIndex {
	return GroupIndex(uint32(group-1) % l.GroupCount)
}
