package monitor

import (
	"fmt"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
	"github.com/pumice-fleetworks/picket/internal/protocol/wire"
)

func setLimit(editor *placement.Editor, request *wire.SetLimit) error {
	limit, table := request.Limit, &editor.GetMap().Limits
	if index, isFound := table.SearchPrefix(limit.Prefix); isFound {
		if request.KeepsMaxSize {
			limit.MaxSize = table.Rows[index].MaxSize
		}
		if request.KeepsMaxWriteRate {
			limit.MaxWriteRate = table.Rows[index].MaxWriteRate
		}
	}
	err := wire.ValidateLimitPrefix(limit.Prefix)
	if err == nil {
		err = editor.SetLimit(limit)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", wire.StatusInvalid, err)
	}
	return nil
}

func deleteLimit(editor *placement.Editor, request *wire.DeleteLimit) error {
	if !editor.DeleteLimit(request.Prefix) {
		return fmt.Errorf("%w: no limit has the prefix %.255q; see `picket limit list`", wire.StatusNotFound, request.Prefix)
	}
	return nil
}
