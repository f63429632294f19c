package sqlite_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/mattn/go-sqlite3"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// measurePool runs b.N transactions with Poisson arrivals at rate per second, or with a rate of 0 in a closed loop.
func measurePool(b *testing.B, connections []*connection, rate float64, begin string) {
	startTimes, latencies := []time.Time{time.Now()}, make([]time.Duration, b.N)
	for rate > 0 && len(startTimes) < b.N {
		startTimes = append(startTimes, startTimes[len(startTimes)-1].Add(time.Duration(rand.ExpFloat64()/rate*float64(time.Second))))
	}
	var writers errgroup.Group
	var startedCount, retryCount atomic.Int64
	transaction := begin + "; INSERT INTO item(value) VALUES (hex(randomblob(40))); COMMIT"
	for _, c := range connections {
		writers.Go(func() (err error) {
			for index := int(startedCount.Add(1) - 1); err == nil && index < b.N; index = int(startedCount.Add(1) - 1) {
				startTime := time.Now()
				if rate > 0 {
					startTime = startTimes[index]
					time.Sleep(time.Until(startTime))
				}
				for _, err = c.ExecContext(context.Background(), transaction); getCode(err) == sqlite3.ErrBusy; retryCount.Add(1) {
					_, err = c.ExecContext(context.Background(), "ROLLBACK; "+transaction)
				}
				latencies[index] = time.Since(startTime)
			}
			return err
		})
	}
	require.NoError(b, writers.Wait())
	slices.Sort(latencies)
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "commits/s")
	b.ReportMetric(latencies[b.N/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(latencies[b.N*99/100].Seconds()*1e3, "p99-ms")
	b.ReportMetric(float64(retryCount.Load())/float64(b.N), "retries/op")
}

// BenchmarkDistantPool delays the requests to the nodes, so that a commit takes about 4 ms, as between zones.
func BenchmarkDistantPool(b *testing.B) {
	proxies, configPath := startCluster(b).StartProxies()
	for _, proxy := range proxies {
		proxy.Requests.SetDelay(3 * time.Millisecond)
	}
	for _, journalMode := range journalModes {
		for groupCommit := range 2 {
			name := fmt.Sprint(journalMode, "-group-", groupCommit)
			pool := openPoolWithConfig(b, configPath, fmt.Sprint(name, "?_busy_timeout=60000&_journal_mode=", journalMode, "&group_commit=", groupCommit))
			var connections []*connection
			for range poolSize {
				connections = append(connections, takeConnection(b, pool))
			}
			connections[0].executeStatements(createItems)
			b.Run(name+"/closed", func(b *testing.B) { measurePool(b, connections, 0, "BEGIN IMMEDIATE") })
			if groupCommit == 1 {
				b.Run(name+"/400", func(b *testing.B) { measurePool(b, connections, 400, "BEGIN IMMEDIATE") })
				b.Run(name+"/400-deferred", func(b *testing.B) { measurePool(b, connections, 400, "BEGIN; SELECT value FROM item WHERE id = 1") })
			}
		}
	}
}
