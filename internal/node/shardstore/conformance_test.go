package shardstore_test

import (
	"testing"

	"github.com/pumice-fleetworks/picket/internal/node/shardstore"
)

// TestConformanceWithRunFiles repeats the tests that hold for any file layout. By themselves
// they fold in place, since their shards are small. It must not run in parallel with other tests.
func TestConformanceWithRunFiles(t *testing.T) {
	setMode := func(mode shardstore.FoldMode) { lateFoldOptions.FoldMode, earlyFoldOptions.FoldMode = mode, mode }
	setMode(shardstore.FoldToRunFiles)
	t.Cleanup(func() { setMode(shardstore.FoldByCost) })
	for name, test := range map[string]func(*testing.T){
		"fence":             TestFenceRejectsLowerEpochAfterCrash,
		"part order":        TestPartsApplyOnlyInOrder,
		"read versions":     TestReadChecksVersions,
		"concurrent reads":  TestReadsAreSnapshotsDuringWritesAndFolds,
		"point reads":       TestPointReadFindsDeltasOfManyParts,
		"bounded space":     TestLongRunBoundsLogAndMemory,
		"back-pressure":     TestStalledFoldPushesBack,
		"full disk":         TestFullDiskAcceptsFenceAndDelete,
		"truncation":        TestTruncationSurvivesPowerLoss,
		"crashes":           TestCrashAtEveryOperation,
		"random operations": TestRandomBatchesTransfersAndCrashes,
		"transfer":          TestTransferCopiesOnlyChangedBlocks,
		"damaged block":     TestDeltaOverCorruptBlockStaysLost,
		"damaged log":       TestDamagedLogNeverServesStaleBlocks,
	} {
		t.Run(name, test)
	}
}
