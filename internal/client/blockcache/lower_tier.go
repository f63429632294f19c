package blockcache

// LowerTier is a larger cache for the evicted blocks. Each change of a block removes it there, so a block that both tiers have is the same in
// both, and whatever keeps a Cache current keeps its LowerTier current. The methods run under the lock of key, and must not block.
type LowerTier interface {
	// StoreBlock must not retain content.
	StoreBlock(key Key, content []byte)
	RemoveBlock(key Key)
}

// SetLowerTier must precede every other use of c.
func (c *Cache) SetLowerTier(tier LowerTier) {
	for index := range c.partitions {
		c.partitions[index].lowerTier = tier
	}
}

type emptyTier struct{}

func (emptyTier) StoreBlock(Key, []byte) {}
func (emptyTier) RemoveBlock(Key)        {}
