// Command demo starts a local cluster, commits through ordinary SQL, kills a
// storage node and then the writer, takes over, and verifies every acknowledged commit.
//
// Usage: demo PICKET_COMMAND
package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/pumice-fleetworks/picket/internal/client/quorum"
	"github.com/pumice-fleetworks/picket/internal/platform/config"
)

const (
	// writerArgument makes this program run as the writer process.
	writerArgument = "--writer"
	leaseDuration  = 3 * time.Second
	// commitsPerStep is the number of commits before each failure.
	commitsPerStep = 1000
)

func main() {
	log.SetFlags(0)
	if len(os.Args) != 2 {
		log.Fatal("usage: demo PICKET_COMMAND")
	}
	var err error
	if os.Args[1] == writerArgument {
		err = writeTransfers()
	} else {
		err = runDemo(os.Args[1])
	}
	if err != nil {
		log.Fatal("demo: ", err)
	}
}

func runDemo(picketPath string) (err error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	directory, err := os.MkdirTemp("", "picket-demo-")
	if err != nil {
		return err
	}
	defer func() {
		fmt.Println("6. Stop the cluster and remove its directory")
		err = errors.Join(err, runCommand(picketPath, "cluster", "down", "--dir", directory), os.RemoveAll(directory))
	}()

	fmt.Println("1. Start 5 storage nodes and 3 monitors in", directory)
	if err := runCommand(picketPath, "cluster", "up", "--detach", "--dir", directory, "--lease", leaseDuration.String()); err != nil {
		return err
	}
	if err := os.Setenv("PICKET_CONFIG", filepath.Join(directory, "client.json")); err != nil {
		return err
	}
	acknowledgedCount, err := runWriterUntilKilled(ctx, directory)
	if err != nil {
		return err
	}

	fmt.Printf("5. Open the database in another process, which waits for the %v lease to expire\n", leaseDuration)
	return verifyTransfers(ctx, acknowledgedCount)
}

func runCommand(path string, arguments ...string) error {
	if output, err := exec.Command(path, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %s: %w\n%s", path, strings.Join(arguments, " "), err, output)
	}
	return nil
}

// runWriterUntilKilled returns the number of commits that the writer acknowledged.
func runWriterUntilKilled(ctx context.Context, directory string) (acknowledgedCount int, err error) {
	ctx, killWriter := context.WithCancel(ctx)
	writer := exec.CommandContext(ctx, "/proc/self/exe", writerArgument)
	defer func() {
		killWriter()
		_ = writer.Wait() // The error only repeats the signal.
	}()
	writer.Stderr = os.Stderr
	output, err := writer.StdoutPipe()
	if err != nil {
		return 0, err
	}
	fmt.Printf("2. Start a writer that transfers money between accounts in database %q\n", databaseName)
	if err := writer.Start(); err != nil {
		return 0, err
	}
	for acknowledgements := bufio.NewScanner(output); acknowledgements.Scan(); {
		switch acknowledgedCount++; acknowledgedCount {
		case commitsPerStep:
			fmt.Printf("   %d commits acknowledged\n", acknowledgedCount)
			if err := killReplica(ctx, directory); err != nil {
				return 0, err
			}
		case 2 * commitsPerStep:
			fmt.Printf("   %d commits acknowledged, none failed\n4. Kill the writer with SIGKILL\n", acknowledgedCount)
			killWriter()
		}
	}
	if acknowledgedCount < 2*commitsPerStep {
		return 0, fmt.Errorf("the writer ended after %d commits, expected %d", acknowledgedCount, 2*commitsPerStep)
	}
	return acknowledgedCount, nil
}

// killReplica kills one of the three nodes that store the database's commits.
func killReplica(ctx context.Context, directory string) error {
	clientConfig, err := config.LoadClient("")
	if err != nil {
		return err
	}
	client, err := quorum.Connect(clientConfig, nil)
	if err != nil {
		return err
	}
	defer client.Close()
	clusterMap, err := client.FetchMap(ctx)
	if err != nil {
		return err
	}
	nodeName := clusterMap.Groups[clusterMap.Layout.GetLockGroup(databaseName)].Members[0].Node.GetName()
	content, err := os.ReadFile(filepath.Join(directory, nodeName+".pid"))
	if err != nil {
		return err
	}
	processID, err := strconv.Atoi(strings.TrimSpace(string(content)))
	if err != nil {
		return err
	}
	fmt.Printf("3. Kill %s, a replica of the database's commit log, with SIGKILL\n", nodeName)
	return syscall.Kill(processID, syscall.SIGKILL)
}
