// Command transport measures the network part of a commit: client processes
// send a wire.Append to three of five server processes, which reply after a
// direct, synchronous write. There is no SQLite, index or checkpoint.
//
//	go run ./bench/transport -dir /var/tmp -writers 64 -rate 400
package main

import (
	"bufio"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/pumice-fleetworks/picket/internal/platform/config"
	"github.com/pumice-fleetworks/picket/internal/transport"
	"github.com/pumice-fleetworks/picket/internal/transport/security"
)

const (
	serverCount  = 5
	replicaCount = 3
)

type options struct {
	directory, role, addresses                   string
	processCount, writerCount, rate, payloadSize int
	duration                                     time.Duration
}

func main() {
	var o options
	flag.StringVar(&o.directory, "dir", "/var/tmp", "directory on the disk to measure")
	flag.IntVar(&o.processCount, "processes", 1, "client processes")
	flag.IntVar(&o.writerCount, "writers", 64, "locked threads per client process")
	flag.IntVar(&o.rate, "rate", 0, "commits per second and writer; 0 is a closed loop")
	flag.IntVar(&o.payloadSize, "size", 1600, "record size in bytes")
	flag.DurationVar(&o.duration, "duration", 3*time.Second, "duration of the measurement")
	flag.StringVar(&o.role, "role", "", "set in child processes: server or client")
	flag.StringVar(&o.addresses, "addresses", "", "set in child processes: the servers")
	flag.Parse()
	switch o.role {
	case "server":
		runServer(o)
	case "client":
		runClient(o)
	default:
		runBenchmark(o)
	}
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func requireValue[T any](value T, err error) T {
	exitOnError(err)
	return value
}

func getCredentials(directory string) config.Credentials {
	return config.Credentials{
		AuthorityFile:   filepath.Join(directory, "authority.crt"),
		CertificateFile: filepath.Join(directory, "node.crt"),
		KeyFile:         filepath.Join(directory, "node.key"),
	}
}

// child is a server or client process, which prints one JSON value.
type child struct {
	command *exec.Cmd
	output  *json.Decoder
	stop    func() error
}

func startChild(arguments ...string) child {
	command := exec.Command(os.Args[0], append(slices.Clone(os.Args[1:]), arguments...)...)
	command.Stderr = os.Stderr
	started := child{command, json.NewDecoder(bufio.NewReader(requireValue(command.StdoutPipe()))), requireValue(command.StdinPipe()).Close}
	exitOnError(command.Start())
	return started
}

// stopChildren returns the total CPU time of children.
func stopChildren(children []child) (cpuTime time.Duration) {
	for _, running := range children {
		exitOnError(running.stop())
		exitOnError(running.command.Wait())
		cpuTime += running.command.ProcessState.UserTime() + running.command.ProcessState.SystemTime()
	}
	return cpuTime
}

func runBenchmark(o options) {
	directory := requireValue(os.MkdirTemp(o.directory, "picket-transport-"))
	exitOnError(getCredentials(directory).Issue(requireValue(security.CreateAuthority()), transport.Peer{Role: transport.RoleNode, Node: 1}))
	servers, addresses := make([]child, serverCount), make([]string, serverCount)
	for index := range servers {
		servers[index] = startChild("-dir", directory, "-role", "server")
		exitOnError(servers[index].output.Decode(&addresses[index]))
	}
	clients := make([]child, o.processCount)
	for index := range clients {
		clients[index] = startChild("-dir", directory, "-role", "client", "-addresses", strings.Join(addresses, ","))
	}
	var latencies []time.Duration
	for _, client := range clients {
		var clientLatencies []time.Duration
		exitOnError(client.output.Decode(&clientLatencies))
		latencies = append(latencies, clientLatencies...)
	}
	clientTime, serverTime := stopChildren(clients), stopChildren(servers)
	exitOnError(os.RemoveAll(directory))

	slices.Sort(latencies)
	commitCount := len(latencies)
	fmt.Printf("%.0f commits/s, p50 %d us, p99 %d us, CPU per commit: client %d us, servers %d us\n",
		float64(commitCount)/o.duration.Seconds(), latencies[commitCount/2].Microseconds(), latencies[commitCount*99/100].Microseconds(),
		clientTime.Microseconds()/int64(commitCount), serverTime.Microseconds()/int64(commitCount))
}
