package catalog

import (
	"errors"
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

// Reference names a database, or its snapshot if Label is not empty.
type Reference struct {
	Name, Label string
}

// ParseLockName is the inverse of Reference.GetLockName.
func ParseLockName(lockName string) Reference {
	name, label, _ := placement.SplitSnapshotName(lockName)
	return Reference{name, label}
}

func (r Reference) String() string {
	if r.Label == "" {
		return fmt.Sprintf("database %q", r.Name)
	}
	return fmt.Sprintf("snapshot %q of %q", r.Label, r.Name)
}

// GetLockName returns the name under which the cluster stores r.
func (r Reference) GetLockName() string {
	if r.Label == "" {
		return r.Name
	}
	return placement.GetSnapshotName(r.Name, r.Label)
}

// ValidateNames checks the name, and the label if there is one.
func (r Reference) ValidateNames() error {
	if err := wire.ValidateName(r.Name); err != nil || r.Label == "" {
		return err
	}
	return wire.ValidateLabel(r.Label)
}

// snapshotNotFoundError is quorum.ErrNotFound for a snapshot.
type snapshotNotFoundError struct{ snapshot Reference }

func (e snapshotNotFoundError) Error() string { return fmt.Sprintf("%v does not exist", e.snapshot) }
func (snapshotNotFoundError) Unwrap() error   { return quorum.ErrNotFound }

func (r Reference) explainNotFound(err error) error {
	if r.Label != "" && errors.Is(err, quorum.ErrNotFound) {
		return snapshotNotFoundError{r}
	}
	return err
}
