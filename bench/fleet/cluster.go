package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/spf13/pflag"

	"github.com/pumice-fleetworks/picket/internal/admin/bench"
	"github.com/pumice-fleetworks/picket/internal/admin/deployment"
	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/internal/transport"
)

// metricsTimeout bounds the wait for a paused node. It is below the gap between two phases.
const metricsTimeout = 900 * time.Millisecond

// build is the directory of the programs to measure. They may be of another
// release, so they are used only through their commands, files and metrics.
type build struct{ directory string }

func getOwnDirectory() string {
	path, _ := os.Executable() // After an error, the working directory is the result.
	return filepath.Dir(path)
}

func addBuildFlag(flags *pflag.FlagSet) *build {
	b := &build{}
	flags.StringVar(&b.directory, "bin", getOwnDirectory(), "`directory` of the picket, libpicket.so and fleet to measure")
	return b
}

func (b *build) getPath(name string) string {
	// filepath.Join would turn "./picket" into a name to search for in PATH.
	return b.directory + string(filepath.Separator) + name
}

func runQuietly(ctx context.Context, path string, arguments ...string) error {
	command := exec.CommandContext(ctx, path, arguments...)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%v: %w\n%s", command, err, output)
	}
	return nil
}

// cluster is a temporary directory with the configuration of a cluster, and the data of this machine's servers.
type cluster struct {
	directory    deployment.Directory
	creationTime time.Time
}

// runInDirectory calls action with a new directory in dataDirectory, and then removes that.
func runInDirectory(dataDirectory string, action func(*cluster) error) error {
	path, err := os.MkdirTemp(cmp.Or(dataDirectory, os.Getenv("TMPDIR"), "/var/tmp"), "picket-fleet-")
	if err != nil {
		return err
	}
	return errors.Join(action(&cluster{deployment.Directory(path), time.Now()}), os.RemoveAll(path))
}

func (c *cluster) getClientConfigPath() string {
	return c.directory.GetConfigPath(deployment.ClientName)
}

func (c *cluster) getNodePath(index int, extension string) string {
	return c.directory.GetPath(deployment.GetServerName(transport.RoleNode, index) + extension)
}

// setMemoryBudget does nothing for 0.
func (c *cluster) setMemoryBudget(sizeMiB int) error {
	if sizeMiB == 0 {
		return nil
	}
	return setConfigField(c.getClientConfigPath(), "memory_budget_mib", sizeMiB)
}

// setDiskCache does nothing for a size of 0.
func (c *cluster) setDiskCache(sizeMiB int, isPersistent bool) error {
	if sizeMiB == 0 {
		return bench.CheckFlags([]bench.FlagCheck{{Flag: "cache-size-mib", Value: 0, IsValid: !isPersistent, Expected: "a size with --persistent-cache"}})
	}
	path := c.getClientConfigPath()
	if isPersistent {
		if err := setConfigField(path, "persistent_cache", true); err != nil {
			return err
		}
	}
	return errors.Join(setConfigField(path, "cache_directory", "client-cache"), setConfigField(path, "cache_size_mib", sizeMiB))
}

// setConfigField adds no other field, which another release might reject.
func setConfigField(path, name string, value any) error {
	var fields map[string]any
	content, err := os.ReadFile(path)
	if err := cmp.Or(err, json.Unmarshal(content, &fields)); err != nil {
		return err
	}
	fields[name] = value
	return config.Save(path, fields)
}

// newNodeSampler returns a function that reads the metrics of the nodes with indexes.
func (c *cluster) newNodeSampler(indexes []int) (func(context.Context) []bench.NodeSample, error) {
	var addresses []string
	for _, index := range indexes {
		node, err := config.Load[config.Node](c.getNodePath(index, ".json"))
		if err != nil {
			return nil, err
		}
		addresses = append(addresses, node.MetricsAddress)
	}
	return func(ctx context.Context) []bench.NodeSample {
		ctx, cancel := context.WithTimeout(ctx, metricsTimeout)
		defer cancel()
		samples := make([]bench.NodeSample, len(indexes))
		var requests sync.WaitGroup
		for position, index := range indexes {
			requests.Go(func() {
				samples[position] = bench.NodeSample{Index: index, Counters: fetchCounters(ctx, addresses[position])}
			})
		}
		requests.Wait()
		return samples
	}, nil
}

// fetchCounters returns nil if the node does not answer.
func fetchCounters(ctx context.Context, address string) bench.Counters {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+"/metrics", nil)
	if err != nil {
		return nil
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil
	}
	defer func() { _ = response.Body.Close() }()
	counters, lines := bench.Counters{}, bufio.NewScanner(response.Body)
	for lines.Scan() {
		if sample, isCounter := strings.CutPrefix(lines.Text(), "picket_node_"); isCounter {
			name, text, _ := strings.Cut(sample, " ")
			counters[name], _ = strconv.ParseFloat(text, 64)
		}
	}
	if lines.Err() != nil || response.StatusCode != http.StatusOK {
		return nil
	}
	return counters
}
