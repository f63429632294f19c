package main

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pumice-fleetworks/picket/internal/admin/bench"
)

func newMergeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "merge DIR...",
		Short: "Merge the records of \"fleet machine\", and fail unless every database is verified",
		Args:  cobra.MinimumNArgs(1),
	}
	printReports := addReportFlag(command)
	command.RunE = func(_ *cobra.Command, directories []string) error {
		measurements, err := mergeMachines(directories)
		return errors.Join(err, printReports(measurements))
	}
	return command
}

// mergeMachines returns what the records below directories have, also if some are missing or have an error.
func mergeMachines(directories []string) (merged []bench.Measurement, err error) {
	var first *machineRecord
	var errs []error
	isMerged := map[int]bool{}
	if err := visitFiles(directories, func(path string) error {
		if !strings.HasSuffix(path, machineRecordSuffix) {
			return nil
		}
		record := &machineRecord{}
		if err := loadRecord(path, record); err != nil {
			return err
		}
		if first = cmp.Or(first, record); isMerged[record.Index] || record.StartUnixSeconds != first.StartUnixSeconds {
			return fmt.Errorf("%s is a duplicate or from another run: its start is %d, expected %d", path, record.StartUnixSeconds, first.StartUnixSeconds)
		}
		if isMerged[record.Index] = true; record.Error != "" {
			errs = append(errs, fmt.Errorf("machine %d: %s", record.Index, record.Error))
		}
		for index, measurement := range record.Measurements {
			if index == len(merged) {
				merged = append(merged, measurement)
			} else {
				merged[index].AddMachine(&measurement)
			}
		}
		return nil
	}); err != nil {
		return nil, err
	}
	if len(merged) == 0 {
		errs = append(errs, fmt.Errorf("%q hold no file *%s with a complete phase", directories, machineRecordSuffix))
	} else if count := len(merged[len(merged)-1].Nodes); count != first.NodeCount {
		errs = append(errs, fmt.Errorf("the records have %d nodes, expected %d", count, first.NodeCount))
	}
	return merged, errors.Join(errs...)
}
