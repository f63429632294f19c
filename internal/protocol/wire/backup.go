package wire

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

const (
	// AnnouncementInterval is the time between two AnnounceBackup requests of a service to one node.
	AnnouncementInterval = time.Second
	// AnnouncementLifetime is the time for which a node lists a service. It covers the restart of one.
	AnnouncementLifetime = 5 * time.Second
	// ForwardInterval is the longest time for which an owner gathers records before it sends them.
	ForwardInterval = 100 * time.Millisecond
)

// BackupService describes a process that receives ForwardRecords.
type BackupService struct {
	// Group is common to the services that divide the databases whose names start with NamePrefix. Member is unique within it.
	Group, Member, NamePrefix string
	Address                   string
	// Identity is the URI of the service's certificate. The node sets it.
	Identity string
}

// CodeFields implements codec.Value.
func (s *BackupService) CodeFields(c *codec.Codec) {
	for _, field := range []*string{&s.Group, &s.Member, &s.NamePrefix, &s.Address, &s.Identity} {
		codec.CodeString(c, field)
	}
}

// RankBackupMember is a rendezvous hash: a database belongs to the member of a group with the highest rank for its name.
func RankBackupMember(name, member string) uint64 {
	return xxh3.HashStringSeed(member, xxh3.HashString(name))
}

// AnnounceBackup makes a node list Service for AnnouncementLifetime. The reply has the Revocations that the service must enforce.
type AnnounceBackup struct{ Service BackupService }

// CodeFields implements codec.Value.
func (r *AnnounceBackup) CodeFields(c *codec.Codec) { r.Service.CodeFields(c) }

// GetType implements Message.
func (*AnnounceBackup) GetType() Type { return 180 }

// ListBackupServices asks a node that has set Reply.HasBackupService for a BackupServiceList.
type ListBackupServices struct{}

// CodeFields implements codec.Value.
func (*ListBackupServices) CodeFields(*codec.Codec) {}

// GetType implements Message.
func (*ListBackupServices) GetType() Type { return 181 }

// BackupServiceList answers ListBackupServices.
type BackupServiceList struct {
	Services []BackupService
	// Time is the node's system clock in microseconds since the Unix epoch, or 0. The backup compares its own with it.
	Time int64
}

// CodeFields implements codec.Value.
func (l *BackupServiceList) CodeFields(c *codec.Codec) {
	if codec.CodeValues(c, &l.Services); c.HasVersion(version5) {
		codec.CodeInteger(c, &l.Time)
	}
}

// GetType implements Message.
func (*BackupServiceList) GetType() Type { return 182 }

// TimedRecord is a committed record.
type TimedRecord struct {
	Record
	// Time, in microseconds, is when the owner knew that the record was committed. The container defines the origin.
	Time int64
	// IsLate says that the owner has learned this in a recovery, so the commit can be much earlier than Time.
	IsLate bool
}

// CodeFields implements codec.Value.
func (r *TimedRecord) CodeFields(c *codec.Codec) {
	r.Record.CodeFields(c)
	codec.CodeInteger(c, &r.Time)
	codec.CodeBool(c, &r.IsLate)
}

// timedRecordOverhead exceeds the size of a TimedRecord without its payload, both encoded and in memory.
const timedRecordOverhead = 96

// EstimateSize returns an upper bound of the record's size in bytes.
func (r *TimedRecord) EstimateSize() int { return timedRecordOverhead + len(r.Payload) }

// IsSelfContained reports whether r and the content of an existing database before it determine the content after it.
func (r *Record) IsSelfContained() bool {
	kind := GetRecordKind(r.Payload)
	return r.Exists && (kind == RecordDeltas || kind == RecordEmpty)
}

// ForwardedLog has records of one database, for which IsSelfContained holds, or else reports a gap or the deletion of a snapshot.
type ForwardedLog struct {
	Name string
	// TimelineID is that of the owner's history at the first record.
	TimelineID uint64
	Records    []TimedRecord
	// IsGap says that Records has only the position and the time of one commit in chunks, which the service must copy with a block pass.
	IsGap bool
}

// CodeFields implements codec.Value.
func (l *ForwardedLog) CodeFields(c *codec.Codec) {
	codec.CodeString(c, &l.Name)
	codec.CodeFixed64(c, &l.TimelineID)
	if codec.CodeValues(c, &l.Records); c.HasVersion(version5) {
		codec.CodeBool(c, &l.IsGap)
	}
}

// IsReport reports whether l has no record that a service stores.
func (l ForwardedLog) IsReport() bool { return l.IsGap || l.IsDeletion() }

// IsDeletion reports whether l says that its snapshot has been deleted by the time of its only record.
func (l ForwardedLog) IsDeletion() bool {
	return len(l.Records) == 1 && !l.Records[0].Exists && placement.GetDatabaseName(l.Name) != l.Name
}

// ForwardRecords gives committed records to a backup service. The reply's Clock.Time counts from the Unix epoch.
type ForwardRecords struct {
	// SendTime, like the times of the records, is in microseconds on the sender's clock, which has any origin.
	SendTime int64
	// MaxServiceTime is an upper bound of the service's clock at SendTime, in microseconds since the Unix epoch, or 0.
	// It keeps the times of the records accurate if the service is slow to read the request.
	MaxServiceTime int64
	Logs           []ForwardedLog
	// NeedsReceipt asks for a ForwardReceipt. Otherwise, and from release 0.3.0, the reply has no body.
	NeedsReceipt bool
	// ProcessID is that of the ForwardReceipt from whose reply MaxServiceTime is derived, or 0. Another process can have another clock.
	ProcessID uint64
}

// HasStaleReading reports whether the service with processID must refuse r with StatusStaleReading, because it could date the records only by their arrival.
func (r *ForwardRecords) HasStaleReading(processID uint64) bool {
	return len(r.Logs) > 0 && r.ProcessID != 0 && r.ProcessID != processID
}

// CodeFields implements codec.Value.
func (r *ForwardRecords) CodeFields(c *codec.Codec) {
	codec.CodeInteger(c, &r.SendTime)
	codec.CodeInteger(c, &r.MaxServiceTime)
	switch {
	case c.HasVersion(version5):
		codec.CodeValues(c, &r.Logs)
		codec.CodeBool(c, &r.NeedsReceipt)
		codec.CodeFixed64(c, &r.ProcessID)
	case c.IsDecoding():
		codec.CodeValues(c, &r.Logs)
	default:
		// A service of release 0.3.0 would refuse the whole request.
		codec.CodeValues(c, new(slices.DeleteFunc(slices.Clone(r.Logs), ForwardedLog.IsReport)))
	}
}

// GetType implements Message.
func (*ForwardRecords) GetType() Type { return 183 }

// ForwardReceipt says which of the records that a service has acknowledged are in the bucket.
type ForwardReceipt struct {
	// ProcessID is random. The bundle numbers ascend within one process.
	ProcessID uint64
	// The records of the request are stored once a StoredBundleNumber has reached BundleNumber.
	BundleNumber, StoredBundleNumber uint64
}

// CodeFields implements codec.Value.
func (r *ForwardReceipt) CodeFields(c *codec.Codec) {
	codec.CodeFixed64(c, &r.ProcessID)
	codec.CodeInteger(c, &r.BundleNumber)
	codec.CodeInteger(c, &r.StoredBundleNumber)
}

// GetType implements Message.
func (*ForwardReceipt) GetType() Type { return 184 }

func init() {
	registerMessage[ForwardReceipt]()
	registerMessage[AnnounceBackup]()
	registerMessage[ListBackupServices]()
	registerMessage[BackupServiceList]()
	registerMessage[ForwardRecords]()
}
