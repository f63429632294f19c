package quorum

// KeepDisputedRecord makes the client's opens and readers choose the record with checksum, instead of failing with a commitlog.DisputeError that lists it.
// An open for writing makes that choice final.
func (c *Client) KeepDisputedRecord(checksum uint64) { c.logLoader.KeepDisputedRecord(checksum) }
