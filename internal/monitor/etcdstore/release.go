package etcdstore

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"github.com/pumice-fleetworks/picket/internal/protocol/codec"
)

// IsWrittenAfterFirstRelease reports whether the stopped member in directory holds a map entry that release 0.1.0 cannot have written.
func IsWrittenAfterFirstRelease(directory string) (isLater bool, err error) {
	path := filepath.Join(directory, "member", "snap", "db")
	database, err := bbolt.Open(path, 0, &bbolt.Options{ReadOnly: true, Timeout: time.Second})
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	if err != nil {
		return false, fmt.Errorf("open %s: %w", path, err)
	}
	err = database.View(func(transaction *bbolt.Tx) error {
		bucket := transaction.Bucket(schema.Key.Name())
		if bucket == nil {
			return nil
		}
		return bucket.ForEach(func(_, value []byte) error {
			var entry mvccpb.KeyValue
			if err := proto.Unmarshal(value, &entry); err != nil {
				return fmt.Errorf("read %s: %w", path, err)
			}
			formatVersion, _, err := codec.SplitFile(entry.Value)
			isLater = isLater || err == nil && formatVersion > 1 && bytes.HasPrefix(entry.Key, []byte(entryPrefix))
			return nil
		})
	})
	return isLater, errors.Join(err, database.Close())
}
