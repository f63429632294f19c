package etcdstore

import (
	"errors"
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.uber.org/zap"
)

func TestOnlyTheBootstrapRaceIsNoError(t *testing.T) {
	for cause, expected := range map[string]string{
		"cannot detect storage schema version: missing term information": "level=INFO",
		"cannot create migration plan":                                   "level=ERROR",
	} {
		var output strings.Builder
		logger := newEtcdLogger(slog.New(slog.NewTextHandler(&output, nil)), zap.NewAtomicLevel())
		logger.Error("failed to update storage version", zap.Error(errors.New(cause)))
		require.Contains(t, output.String(), expected)
		require.Contains(t, output.String(), cause)
	}
}
