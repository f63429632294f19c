package runahead

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ncruces/go-sqlite3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// shopScript has small pages, so that few rows give deep trees.
const shopScript = `PRAGMA page_size = 512;
	CREATE TABLE customer(id INTEGER PRIMARY KEY, region INTEGER, balance INTEGER NOT NULL CHECK (balance >= 0), name TEXT NOT NULL, body BLOB NOT NULL) STRICT;
	INSERT INTO customer SELECT value, value * 7919 % 37, 0, 'name', zeroblob(200) FROM generate_series(1, 5000);
	CREATE TABLE purchase(id INTEGER PRIMARY KEY, token TEXT UNIQUE, customer INTEGER REFERENCES customer ON DELETE CASCADE, product INTEGER, body);
	INSERT INTO purchase SELECT value, printf('%040d', value * 7919 % 20011), 1 + value * 6007 % 4999, value * 31 % 101, zeroblob(40) FROM generate_series(1, 20000);
	CREATE INDEX by_region ON customer(region); CREATE INDEX by_customer ON purchase(customer, body); CREATE INDEX by_product ON purchase(product);
	CREATE TRIGGER refund AFTER DELETE ON purchase WHEN old.product = 7 BEGIN UPDATE customer SET balance = balance + 1 WHERE id = old.customer; END;
	CREATE TABLE sparse(id INTEGER PRIMARY KEY, category, body); CREATE INDEX by_category ON sparse(category);
	INSERT INTO sparse SELECT (value - 2500) * 1234567890123, value % 20, zeroblob(150) FROM generate_series(1, 5000);
	CREATE TABLE "log (1)"(id INTEGER PRIMARY KEY, kind TEXT COLLATE NOCASE, text UNIQUE); CREATE INDEX by_kind ON "log (1)"(kind, /* ( */ upper(text) || ',' DESC);
	CREATE INDEX by_prefix ON "log (1)"(substr(text, 3, 30)); CREATE INDEX by_even ON "log (1)"(kind) WHERE id % 2 = 0;
	INSERT INTO "log (1)" SELECT value, value % 3, printf('%04d%040d', value * 7919 % 5003, 0) FROM generate_series(1, 5000);
	CREATE TABLE entry(key TEXT PRIMARY KEY, value) WITHOUT ROWID;
	INSERT INTO entry SELECT value, zeroblob(300) FROM generate_series(1, 1000);
	CREATE VIRTUAL TABLE article USING fts5(text, body UNINDEXED);
	INSERT INTO article SELECT 'w' || (value % 20), hex(zeroblob(100)) FROM generate_series(1, 3000)`

const insertPurchase = "INSERT INTO purchase(token, customer, product) VALUES (?, ?, 1)"

// runWithoutClock stops the clock for a test, so that no pass has a cost or a timeout.
func runWithoutClock(t *testing.T, name string, test func(t *testing.T, pool *Pool)) {
	t.Run(name, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			pool := newPool(t)
			test(t, pool)
			time.Sleep(2 * idleTimeout)
			synctest.Wait()
			assert.Zero(t, countIdleShadows(pool))
			assert.Zero(t, pool.idleSize+pool.runningCount)
		})
	})
}

func countIdleShadows(pool *Pool) int {
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	return len(pool.idle)
}

func TestPredictor(t *testing.T) {
	content := buildDatabase(t, shopScript)
	for name, sql := range map[string]string{
		"batch delete":      "DELETE FROM purchase WHERE id <= 500",
		"expression index":  `DELETE FROM "log (1)" WHERE id <= 200`,
		"cascade":           "DELETE FROM customer WHERE id BETWEEN 100 AND 150",
		"trigger":           "DELETE FROM purchase WHERE product = 7",
		"NOT NULL update":   "UPDATE customer SET balance = balance + 1 WHERE region = 7",
		"insert from query": "INSERT INTO purchase SELECT NULL, printf('%039dx', id * 7919 % 2001), id, id, NULL FROM customer WHERE region = 7 AND id < 2001",
		"inner index":       "SELECT sum(product) FROM customer c CROSS JOIN purchase p ON p.customer = c.id WHERE region = 7",
		"subquery":          "/* comment */ -- comment\n select sum(length(body)) FROM customer WHERE id IN (SELECT customer FROM purchase WHERE product = 7)",
		"function":          "SELECT max(copy_value(body)) FROM purchase WHERE product = 7",
		"sparse row IDs":    "SELECT max(body) FROM sparse WHERE category = 7",
		"sparse scan":       "SELECT max(body) FROM sparse WHERE id > 0",
		"overflow pages":    "SELECT max(value) FROM entry",
		"FTS5":              "SELECT max(body) FROM article WHERE article MATCH 'w7'",
	} {
		runWithoutClock(t, name, func(t *testing.T, pool *Pool) {
			serial, predicted := openApplication(t, nil, newModelCache(content)), openApplication(t, pool, newModelCache(content))
			serial.runStatement(sql)
			predicted.runStatement(sql)
			assert.Less(t, predicted.missCount, serial.missCount/5)
			assert.Less(t, predicted.cache.fetchCount, 2*serial.missCount)
			assert.Equal(t, serial.written, predicted.written)
		})
	}
	runWithoutClock(t, "statement larger than the caches", func(t *testing.T, pool *Pool) {
		cache := newModelCache(content).cacheInteriorPages()
		cache.capacity = 600
		a := openApplication(t, pool, cache)
		a.runStatement("DELETE FROM purchase WHERE id <= 800")
		assert.Less(t, a.missCount, cache.fetchCount/10)
	})
	runWithoutClock(t, "indexed insert", func(t *testing.T, pool *Pool) {
		a := openApplication(t, pool, newModelCache(content).cacheInteriorPages())
		const insertCount = 50
		for index := range insertCount {
			a.runStatement(insertPurchase, fmt.Sprintf("%040d'", index*397), 1+index*97)
		}
		assert.Greater(t, a.cache.fetchCount, 3*insertCount)
		assert.Less(t, a.missCount, a.cache.fetchCount/2)
	})
	runWithoutClock(t, "write before its lock", func(t *testing.T, pool *Pool) {
		for sql, values := range map[string][]any{insertPurchase: {"5", 5}, "DELETE FROM purchase WHERE id <= ?": {100}} {
			a := openApplication(t, pool, newModelCache(content))
			statement := a.prepareStatement(sql, values...)
			assert.Zero(t, a.predictor.FetchBeforeLock(a.statement))
			require.NoError(t, a.finishStatement(statement))
			assert.Zero(t, a.missCount, sql)
		}
		assert.Equal(t, 1, countIdleShadows(pool), "databases with one schema share a shadow")
	})
	runWithoutClock(t, "random keys", func(t *testing.T, pool *Pool) {
		a := openApplication(t, pool, newModelCache(content).cacheInteriorPages())
		statement := Statement{SQL: "INSERT INTO purchase(token, customer) VALUES (hex(randomblob(9)), 1 + abs(random() % 4999)), (hex(randomblob(9)), 4000)", IsWrite: true}
		a.predictor.FetchBeforeLock(statement)
		fetchCount := a.cache.fetchCount
		a.predictor.FetchBeforeLock(statement)
		assert.Positive(t, fetchCount)
		assert.Equal(t, fetchCount, a.cache.fetchCount)
	})
	for name, test := range map[string]struct {
		sql     string
		latency time.Duration
	}{
		"backoff without further pages": {"SELECT body FROM purchase WHERE id = ?", time.Second},
		"backoff for cheap misses":      {"SELECT body FROM purchase WHERE id IN (?1, 20000 - ?1)", minPassCost},
	} {
		runWithoutClock(t, name, func(t *testing.T, pool *Pool) {
			a := openApplication(t, pool, newModelCache(content).cacheInteriorPages())
			a.latency = test.latency
			for index := range 500 {
				a.runStatement(test.sql, index*20)
			}
			assert.Less(t, pool.GetCounters().PassCount, uint64(15))
		})
	}
	runWithoutClock(t, "backoff across connections", func(t *testing.T, pool *Pool) {
		a := openApplication(t, pool, newModelCache(content).cacheInteriorPages())
		for index := range 100 {
			a.runStatement("SELECT body FROM purchase WHERE id = ?", index*20)
			a.predictor.Close()
			a.predictor, a.skipCount = a.predictor.database.NewPredictor(), 0
			time.Sleep(time.Millisecond)
		}
		assert.Less(t, pool.GetCounters().PassCount, uint64(15))
	})
	runWithoutClock(t, "wrong predictions", func(t *testing.T, pool *Pool) {
		a := openApplication(t, pool, newModelCache(content).cacheInteriorPages())
		statement := a.prepareStatement("SELECT max(body) FROM customer WHERE region = 7")
		a.statement.SQL = "SELECT max(body) FROM purchase"
		require.NoError(t, a.finishStatement(statement))
		assert.Less(t, pool.GetCounters().PassCount, uint64(15))
		assert.Less(t, a.cache.fetchCount, 2*a.missCount)
	})
}

func runSinglePass(pool *Pool, cache *modelCache, statement Statement) *pass {
	p := newPass(cache, statement, passLimits{window: 100, lookahead: 100})
	pool.NewDatabase(cache).runPass(p)
	return p
}

func TestPassEndsAndHasNoEffect(t *testing.T) {
	content, pool, path := buildDatabase(t, "CREATE TABLE item(value); INSERT INTO item VALUES (1)"), newPool(t), filepath.Join(t.TempDir(), "copy.db")
	for _, sql := range []string{
		"WITH RECURSIVE endless(i) AS (SELECT 1 UNION ALL SELECT i FROM endless) SELECT count(*) FROM endless",
		"SELECT hex(zeroblob(100000000))",
		"INSERT INTO item SELECT randomblob(100000) FROM generate_series(1, 1000000)",
		"DELETE FROM sqlite_schema",
		"SELECT * FROM missing",
		"VACUUM INTO '" + path + "'",
		"ATTACH 'file:" + path + "?vfs=os' AS other",
	} {
		runSinglePass(pool, newModelCache(content), Statement{SQL: sql, IsWrite: true})
		assert.Equal(t, []uint32{1}, runSinglePass(pool, newModelCache(content), Statement{SQL: "SELECT * FROM item LIMIT 1"}).missingPages, "after %s", sql)
	}
	// The shadow must be freed although its first statement fails to close, for lack of memory.
	const sql = "SELECT hex(zeroblob(?))"
	for _, statement := range []Statement{{SQL: sql}, {SQL: "SELECT 1"}, {SQL: sql, ExpandedSQL: "SELECT hex(zeroblob(100000000))"}} {
		runSinglePass(pool, newModelCache(content), statement)
	}
	assert.Zero(t, countIdleShadows(pool))
	_, err := os.Stat(path)
	assert.ErrorIs(t, err, os.ErrNotExist)
	assert.False(t, isSupported("/* SELECT */ PRAGMA optimize"))
}

func FuzzBindLiterals(f *testing.F) {
	f.Add("it's ?1 :a", []byte{0, 0xff}, int64(math.MinInt64), -1.5e-30)
	f.Add("''", []byte{}, int64(7), 1e100)
	connection, err := sqlite3.Open(":memory:")
	require.NoError(f, err)
	f.Cleanup(func() { _ = connection.Close() })
	const sql = "SELECT ?, '?', :blob, -?4-@réal, $null /* ? */, ?3, :blob, ?"
	f.Fuzz(func(t *testing.T, text string, blob []byte, integer int64, float float64) {
		statement, _, err := connection.Prepare(sql)
		require.NoError(t, err)
		defer func() { _ = statement.Close() }()
		_ = bindLiterals(statement, sql, text) // It must not panic.
		for _, err := range []error{
			statement.ClearBindings(), statement.BindText(1, text), statement.BindBlob(2, blob), statement.BindZeroBlob(3, 5), statement.BindInt64(4, integer),
			statement.BindFloat(5, float), statement.BindInt64(7, 1),
		} {
			require.NoError(t, err)
		}
		expanded := statement.ExpandedSQL()
		require.NoError(t, statement.ClearBindings())
		if err := bindLiterals(statement, sql, expanded); math.Abs(float) < 1e300 {
			require.NoError(t, err)
			require.Equal(t, expanded, statement.ExpandedSQL())
		}
	})
}

// FuzzPass runs statements on damaged files with random uncached pages. A panic outside SQLite makes the pool log.
func FuzzPass(f *testing.F) {
	statements := []string{
		"SELECT * FROM item WHERE key > 100", "SELECT * FROM item ORDER BY id DESC", "DELETE FROM item WHERE id % 3 = 0", "UPDATE item SET key = -key",
		"INSERT INTO entry SELECT -id, body FROM item", "DELETE FROM entry", "SELECT * FROM article WHERE article MATCH 'w1'", "INSERT INTO article VALUES ('w1')",
		"SELECT * FROM bounds WHERE low > 5",
	}
	var contents [][]byte
	for _, settings := range []string{"PRAGMA page_size = 512", "PRAGMA page_size = 1024; PRAGMA auto_vacuum = FULL; PRAGMA encoding = 'UTF-16'", "PRAGMA page_size = 65536"} {
		contents = append(contents, buildDatabase(f, settings+`; CREATE TABLE item(id INTEGER PRIMARY KEY, key NOT NULL, body); CREATE INDEX by_key ON item(key, body); CREATE INDEX by_sum ON item(id + key);
			INSERT INTO item SELECT value * value * value, value * 7919 % 503, zeroblob(value % 7 * 100) FROM generate_series(1, 500);
			CREATE TABLE entry(key PRIMARY KEY, value) WITHOUT ROWID; INSERT INTO entry SELECT key, body FROM item;
			CREATE VIRTUAL TABLE article USING fts5(text); INSERT INTO article SELECT 'w' || key % 9 FROM item;
			CREATE VIRTUAL TABLE bounds USING rtree(id, low, high); INSERT INTO bounds SELECT id, key, key FROM item`))
	}
	for seed := range uint64(60) {
		f.Add(seed, uint8(seed%4*20))
	}
	pool := newPool(f)
	f.Fuzz(func(t *testing.T, seed uint64, damageCount uint8) {
		random := rand.New(rand.NewPCG(seed, 0))
		cache := newModelCache(append([]byte(nil), contents[random.IntN(len(contents))]...))
		pageCount, cachedShare := len(cache.content)/cache.pageSize, random.Float64()
		for range damageCount {
			cache.content[random.IntN(pageCount)*cache.pageSize+random.IntN(8<<random.IntN(7))] = byte(random.Uint32())
		}
		for index := range uint32(pageCount) {
			cache.isCached[index] = random.Float64() < cachedShare
		}
		p := runSinglePass(pool, cache, Statement{SQL: statements[random.IntN(len(statements))], IsWrite: true})
		require.LessOrEqual(t, len(p.missingPages), p.window)
		for _, index := range p.missingPages {
			require.Less(t, index, p.pageCount)
		}
	})
}

// BenchmarkPass measures the pass of an indexed insert, on databases that share a shadow and on one that opens it.
func BenchmarkPass(b *testing.B) {
	cache := newModelCache(buildDatabase(b, "PRAGMA page_size = 4096;"+shopScript[len("PRAGMA page_size = 512;"):])).cacheInteriorPages()
	statement := Statement{SQL: insertPurchase, ExpandedSQL: "INSERT INTO purchase(token, customer, product) VALUES ('00000000000000000000000000000000000123', 77, 1)", IsWrite: true}
	for _, isOpen := range []bool{true, false} {
		b.Run(fmt.Sprint("open=", isOpen), func(b *testing.B) {
			pool := newPool(b)
			database := pool.NewDatabase(discardingCache{cache})
			b.ReportAllocs()
			for b.Loop() {
				p := newPass(database.source, statement, passLimits{window: 100, lookahead: 100})
				go database.runPass(p)
				if <-p.fetched; !isOpen {
					pool.trimLocked(time.Now().Add(idleTimeout))
				}
			}
			b.ReportMetric(float64(pool.GetCounters().RequestedPageCount)/float64(b.N), "pages/op")
		})
	}
}

// discardingCache keeps the pages missing.
type discardingCache struct{ *modelCache }

func (discardingCache) RequestPages(int, []uint32) func() { return nil }
