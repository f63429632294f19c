package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
)

// runWithLocalCluster calls action while a new cluster runs on this machine. upFlags go to `picket cluster up`.
func (b *build) runWithLocalCluster(ctx context.Context, upFlags []string, action func(*cluster) error) error {
	return runInDirectory("", func(c *cluster) error {
		err := b.runClusterCommand(ctx, c, "up", append([]string{"--detach"}, upFlags...)...)
		if err == nil {
			err = action(c)
		}
		return cmp.Or(err, b.runClusterCommand(context.WithoutCancel(ctx), c, "down"))
	})
}

// formatClusterCommand returns the program and the arguments of `picket cluster SUBCOMMAND` for c.
func (b *build) formatClusterCommand(c *cluster, subcommand string, flags ...string) []string {
	return append([]string{b.getPath("picket"), "cluster", subcommand, "--dir", string(c.directory)}, flags...)
}

func (b *build) runClusterCommand(ctx context.Context, c *cluster, subcommand string, flags ...string) error {
	arguments := b.formatClusterCommand(c, subcommand, flags...)
	return runQuietly(ctx, arguments[0], arguments[1:]...)
}

// visitNodeProcesses calls visit for each node of a local cluster with one of indexes, also after an error.
func (c *cluster) visitNodeProcesses(indexes []int, visit func(processID int) error) (failures error) {
	for _, index := range indexes {
		text, readErr := os.ReadFile(c.getNodePath(index, ".pid"))
		processID, err := strconv.Atoi(strings.TrimSpace(string(text)))
		if err = cmp.Or(readErr, err); err == nil {
			err = visit(processID)
		}
		failures = errors.Join(failures, err)
	}
	return failures
}

func (c *cluster) signalNodes(signal syscall.Signal, indexes ...int) error {
	return c.visitNodeProcesses(indexes, func(processID int) error {
		if err := syscall.Kill(processID, signal); err != nil {
			return fmt.Errorf("send signal %d to the node with process ID %d: %w", signal, processID, err)
		}
		return nil
	})
}

func getProcessListPath(cgroupDirectory string) string {
	return filepath.Join(cgroupDirectory, "cgroup.procs")
}

// moveNodesToCgroup does nothing if cgroupDirectory is empty.
func (c *cluster) moveNodesToCgroup(cgroupDirectory string, indexes ...int) error {
	if cgroupDirectory == "" {
		return nil
	}
	return c.visitNodeProcesses(indexes, func(processID int) error {
		// Without O_CREATE, a directory that is no cgroup gives an error.
		file, err := os.OpenFile(getProcessListPath(cgroupDirectory), os.O_WRONLY, 0)
		if err != nil {
			return err
		}
		_, err = fmt.Fprintln(file, processID)
		return errors.Join(err, file.Close())
	})
}
