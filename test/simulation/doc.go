// Package simulation runs the real volume, quorum, node, store, repair and
// monitor code on a simulated network, clock and disk, in one process.
//
//	go test ./test/simulation                                          # everything that CI runs
//	go test ./test/simulation -run TestSeeds -seeds 100000 -timeout 0  # a long run; also -first-seed, -workers
//	go test ./test/simulation -run TestSeeds -seed 42 -v               # replay one seed with its log; also -messages
//	go test ./test/simulation -run 'TestIncidents$' -incidents 50000 -timeout 0  # a long run with restores and recoveries
//
// TestSeeds injects random faults while clients contend for databases, then
// requires progress and three copies of everything. The TestRule, TestPromise and
// TestRegression tests are directed scenarios, and TestMutations shows that they
// fail without each mechanism. A seed reproduces a run for as long as the
// source code and the Go version stay the same.
package simulation
