// Command deltas measures record encodings and checkpoint coalescing on the
// pages that SQLite writes for the small transaction of sqlite_bench.
// journal/delta-encoding.md and journal/checkpoint-interval.md hold its results.
package main

import (
	"cmp"
	"database/sql"
	"encoding/binary"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
	_ "github.com/mattn/go-sqlite3"

	"github.com/pumice-fleetworks/picket/internal/protocol/delta"
	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

const pageSize = placement.BlockSize

type pageWrite struct {
	index uint64
	// previous is nil for a new page.
	previous, content []byte
}

func main() {
	rowCount := flag.Uint64("rows", 10000, "rows in the account table")
	commitCount := flag.Int("commits", 20000, "transactions to measure")
	flag.Parse()
	commits, err := recordCommits(*rowCount, *commitCount)
	if err != nil {
		log.Fatal(err)
	}
	compressor, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	if err != nil {
		log.Fatal(err)
	}
	var scratch []byte
	for _, format := range []struct {
		name   string
		encode func([]byte, []pageWrite) []byte
	}{{"whole blocks", appendWholeBlocks}, {"deltas", appendDeltas}, {"copies", appendDeltasWithCopies}} {
		measureEncoding(format.name, commits, format.encode)
		measureEncoding(format.name+", s2", commits, func(dst []byte, commit []pageWrite) []byte {
			scratch = format.encode(scratch[:0], commit)
			return s2.Encode(dst[:cap(dst)], scratch)
		})
		measureEncoding(format.name+", zstd", commits, func(dst []byte, commit []pageWrite) []byte {
			scratch = format.encode(scratch[:0], commit)
			return compressor.EncodeAll(scratch, dst)
		})
	}
	for interval := 1; interval <= len(commits); interval *= 4 {
		if err := measureCoalescing(commits[:len(commits)/interval*interval], interval); err != nil {
			log.Fatal(err)
		}
	}
}

// recordCommits runs the workload in WAL mode, and reads each transaction's pages from the WAL.
func recordCommits(rowCount uint64, commitCount int) ([][]pageWrite, error) {
	directory, err := os.MkdirTemp("", "deltas")
	if err != nil {
		return nil, err
	}
	defer func() { _ = os.RemoveAll(directory) }()
	path := filepath.Join(directory, "database")
	database, err := sql.Open("sqlite3", path+"?_journal_mode=WAL&_synchronous=OFF")
	if err != nil {
		return nil, err
	}
	defer func() { _ = database.Close() }()
	database.SetMaxOpenConns(1)
	if _, err := database.Exec(`PRAGMA wal_autocheckpoint=0;
		CREATE TABLE account(id INTEGER PRIMARY KEY, counter INTEGER, payload TEXT);
		CREATE TABLE event(id INTEGER PRIMARY KEY, account_id INTEGER, payload TEXT);
		CREATE INDEX event_by_account ON event(account_id);
		WITH RECURSIVE series(id) AS (SELECT 0 UNION ALL SELECT id + 1 FROM series LIMIT ?)
		INSERT INTO account SELECT id, 1000000000, hex(randomblob(100)) FROM series`, rowCount); err != nil {
		return nil, err
	}
	random := rand.New(rand.NewPCG(1, 1))
	zipf := rand.NewZipf(random, 1.01, 1, rowCount-1)
	for range commitCount {
		payload := make([]byte, 200)
		for index := range payload {
			payload[index] = byte('a' + random.IntN(26))
		}
		id := zipf.Uint64() * 2654435761 % rowCount
		if _, err := database.Exec(`BEGIN; INSERT INTO event(account_id, payload) VALUES (?, ?);
			UPDATE account SET counter = counter + 1 WHERE id = ?; COMMIT`, id, string(payload), id); err != nil {
			return nil, err
		}
	}
	wal, err := os.ReadFile(path + "-wal")
	if err != nil {
		return nil, err
	}
	commits := parseWAL(wal)
	return commits[len(commits)-commitCount:], nil
}

func parseWAL(wal []byte) (commits [][]pageWrite) {
	const headerSize, frameHeaderSize = 32, 24
	pages := map[uint64][]byte{}
	var commit []pageWrite
	for frame := range slices.Chunk(wal[headerSize:], frameHeaderSize+pageSize) {
		index, content := uint64(binary.BigEndian.Uint32(frame))-1, frame[frameHeaderSize:]
		commit, pages[index] = append(commit, pageWrite{index, pages[index], content}), content
		if isCommitFrame := binary.BigEndian.Uint32(frame[4:]) != 0; isCommitFrame {
			commits, commit = append(commits, commit), nil
		}
	}
	return commits
}

func appendWholeBlocks(dst []byte, commit []pageWrite) []byte {
	for _, page := range commit {
		dst = delta.AppendWholeBlock(dst, page.index, delta.ComputeChecksum(0, page.index, page.content), page.content)
	}
	return dst
}

func appendDeltas(dst []byte, commit []pageWrite) []byte {
	return appendDifferences(dst, commit, delta.AppendDifference)
}

func appendDeltasWithCopies(dst []byte, commit []pageWrite) []byte {
	return appendDifferences(dst, commit, delta.AppendDifferenceWithCopies)
}

func appendDifferences(dst []byte, commit []pageWrite, appendDifference func(dst []byte, index, checksum uint64, previous, content []byte) []byte) []byte {
	for _, page := range commit {
		if page.previous == nil {
			dst = appendWholeBlocks(dst, []pageWrite{page})
		} else {
			dst = appendDifference(dst, page.index, delta.ComputeChecksum(0, page.index, page.content), page.previous, page.content)
		}
	}
	return dst
}

func measureEncoding(name string, commits [][]pageWrite, encode func([]byte, []pageWrite) []byte) {
	buffer := make([]byte, 0, 1<<20)
	size, pageCount, start := 0, 0, time.Now()
	for _, commit := range commits {
		size, pageCount = size+len(encode(buffer, commit)), pageCount+len(commit)
	}
	count := float64(len(commits))
	fmt.Printf("%-20s %.2f pages %6.0f bytes %6.2f us per commit\n",
		name, float64(pageCount)/count, float64(size)/count, time.Since(start).Seconds()*1e6/count)
}

// measureCoalescing prints what the shards receive with a checkpoint after every interval commits.
func measureCoalescing(commits [][]pageWrite, interval int) error {
	var size, blockCount int
	var union delta.Union
	for backlog := range slices.Chunk(commits, interval) {
		var blocks []delta.Block
		for records := appendDeltas(nil, slices.Concat(backlog...)); len(records) > 0; {
			block, rest, err := delta.ParseBlock(records)
			if err != nil {
				return err
			}
			blocks, records = append(blocks, block), rest
		}
		slices.SortStableFunc(blocks, func(a, b delta.Block) int { return cmp.Compare(a.Index, b.Index) })
		for index, block := range blocks {
			union.AddBlock(block)
			if index == len(blocks)-1 || blocks[index+1].Index != block.Index {
				size, blockCount = size+len(union.Flush(nil)), blockCount+1
			}
		}
	}
	count := float64(len(commits))
	fmt.Printf("checkpoint every %5d commits: %.2f blocks %5.0f bytes per commit\n", interval, float64(blockCount)/count, float64(size)/count)
	return nil
}
