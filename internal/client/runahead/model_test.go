package runahead

import (
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/ext/fts5"
	"github.com/ncruces/go-sqlite3/ext/rtree"
	"github.com/ncruces/go-sqlite3/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/client/btree"
)

// modelCache is a Source on a file in memory, whose requests complete at once.
type modelCache struct {
	content  []byte
	pageSize int
	// capacity is the number of leaves beyond which the oldest is evicted, or 0.
	capacity int

	mutex      sync.Mutex
	isCached   map[uint32]bool
	leafQueue  []uint32
	fetchCount int
}

func newModelCache(content []byte) *modelCache {
	c := &modelCache{content: content, isCached: map[uint32]bool{0: true}}
	header, _ := btree.ReadHeader(func(p []byte, _ int64) bool { return copy(p, content) == len(p) })
	c.pageSize = max(header.PageSize, 512)
	return c
}

// cacheInteriorPages gives the state of a database that has been in use for long.
func (c *modelCache) cacheInteriorPages() *modelCache {
	for offset := 0; offset < len(c.content); offset += c.pageSize {
		if c.content[offset] == 2 || c.content[offset] == 5 {
			c.isCached[uint32(offset/c.pageSize)] = true
		}
	}
	return c
}

func (c *modelCache) GetSize() int64       { return int64(len(c.content)) }
func (*modelCache) RetainBytes(int64, int) {}
func (*modelCache) IsRequested(int64) bool { return false }

func (c *modelCache) GetPredictionWindow(int) int {
	if c.capacity > 0 {
		return c.capacity / 2
	}
	return 2048
}

func (c *modelCache) PeekAt(p []byte, offset int64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isCached[uint32(offset/int64(c.pageSize))] && offset < c.GetSize() && copy(p, c.content[offset:]) == len(p)
}

func (c *modelCache) FetchPages(pageSize int, pageIndexes []uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, index := range pageIndexes {
		if index = uint32(int(index) * pageSize / c.pageSize); !c.isCached[index] {
			c.isCached[index], c.leafQueue = true, append(c.leafQueue, index)
			c.fetchCount++
		}
		if c.capacity > 0 && len(c.leafQueue) > c.capacity {
			c.isCached[c.leafQueue[0]], c.leafQueue = false, c.leafQueue[1:]
		}
	}
}

func (c *modelCache) RequestPages(pageSize int, pageIndexes []uint32) func() {
	c.FetchPages(pageSize, pageIndexes)
	return func() {}
}

// application is a connection that reads through a modelCache, and calls a Predictor as the glue does. Its writes stay private.
type application struct {
	shadowVFS
	*sqlite3.Conn
	t         testing.TB
	cache     *modelCache
	predictor *Predictor // Nil turns run-ahead off.
	latency   time.Duration
	written   map[int64][]byte
	size      int64

	statement                                Statement
	missCount, executionMissCount, skipCount int
}

func (a *application) Open(string, vfs.OpenFlag) (vfs.File, vfs.OpenFlag, error) {
	return &modelFile{application: a}, vfs.OPEN_READWRITE, nil
}

type modelFile struct {
	shadowFile  // For the methods without an effect.
	application *application
}

func (f *modelFile) Size() (int64, error) { return f.application.size, nil }

func (f *modelFile) WriteAt(data []byte, offset int64) (int, error) {
	a := f.application
	a.written[offset], a.size = slices.Clone(data), max(a.size, offset+int64(len(data)))
	return len(data), nil
}

func (f *modelFile) ReadAt(data []byte, offset int64) (int, error) {
	a := f.application
	pageOffset := offset - offset%int64(a.cache.pageSize)
	if page := a.written[pageOffset]; page != nil {
		return copy(data, page[offset-pageOffset:]), nil
	}
	if offset >= a.cache.GetSize() {
		return 0, io.EOF
	}
	if !a.cache.PeekAt(data[:1], offset) {
		a.handleMiss(pageOffset)
	} else if a.predictor != nil {
		a.predictor.RecordRead(offset)
	}
	return copy(data, a.cache.content[offset:]), nil
}

func (a *application) handleMiss(offset int64) {
	a.missCount++
	a.executionMissCount++
	if a.skipCount--; a.skipCount < 0 && a.predictor != nil && a.statement.SQL != "" {
		a.skipCount = a.predictor.HandleMiss(a.statement, offset, a.executionMissCount)
	}
	if a.predictor != nil && a.predictor.IsAwaitingRead() {
		<-a.predictor.missedPass.fetched
		a.predictor.FinishRead(a.latency)
	}
	a.cache.FetchPages(a.cache.pageSize, []uint32{uint32(offset / int64(a.cache.pageSize))})
}

func newPool(t testing.TB) *Pool {
	pool := &Pool{GetLogger: func() *slog.Logger {
		t.Error("the pool has logged a failure")
		return slog.Default()
	}}
	t.Cleanup(func() {
		pool.mutex.Lock()
		defer pool.mutex.Unlock()
		pool.trimLocked(time.Now().Add(idleTimeout))
	})
	return pool
}

func defineExtensions(t testing.TB, connection *sqlite3.Conn) {
	t.Helper()
	require.NoError(t, fts5.Register(connection))
	require.NoError(t, rtree.Register(connection))
	require.NoError(t, connection.CreateFunction("copy_value", 1, sqlite3.DETERMINISTIC|sqlite3.INNOCUOUS, func(result sqlite3.Context, arguments ...sqlite3.Value) {
		result.ResultValue(arguments[0])
	}))
}

// openApplication takes a nil pool to turn run-ahead off.
func openApplication(t testing.TB, pool *Pool, cache *modelCache) *application {
	t.Helper()
	a := &application{t: t, cache: cache, latency: 2 * time.Millisecond, written: map[int64][]byte{}, size: cache.GetSize()}
	if pool != nil {
		a.predictor = pool.NewDatabase(cache).NewPredictor()
	}
	name := fmt.Sprintf("model-%p", a)
	vfs.Register(name, a)
	var err error
	a.Conn, err = sqlite3.Open("file:model?vfs=" + name)
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, a.Close())
		vfs.Unregister(name)
	})
	defineExtensions(t, a.Conn)
	require.NoError(t, a.Exec("PRAGMA journal_mode = MEMORY; PRAGMA temp_store = MEMORY; SELECT count(*) FROM sqlite_schema"))
	a.missCount, cache.fetchCount = 0, 0
	return a
}

// prepareStatement binds each value with BindInt64 or BindText.
func (a *application) prepareStatement(sql string, values ...any) *sqlite3.Stmt {
	statement, _, err := a.Prepare(sql)
	require.NoError(a.t, err)
	for index, value := range values {
		if text, isText := value.(string); isText {
			require.NoError(a.t, statement.BindText(index+1, text))
		} else {
			require.NoError(a.t, statement.BindInt(index+1, value.(int)))
		}
	}
	a.statement, a.executionMissCount = Statement{SQL: sql, Shape: uint32(len(sql)), IsWrite: !statement.ReadOnly(), HasForeignKeys: true}, 0
	if len(values) > 0 {
		a.statement.ExpandedSQL = statement.ExpandedSQL()
	}
	return statement
}

func (a *application) runStatement(sql string, values ...any) {
	a.t.Helper()
	require.NoError(a.t, a.finishStatement(a.prepareStatement(sql, values...)))
}

func (a *application) finishStatement(statement *sqlite3.Stmt) error {
	for statement.Step() {
	}
	a.statement = Statement{}
	return statement.Close()
}

func buildDatabase(t testing.TB, script string) []byte {
	t.Helper()
	path := filepath.Join(t.TempDir(), "model.db")
	connection, err := sqlite3.Open(path)
	require.NoError(t, err)
	defineExtensions(t, connection)
	require.NoError(t, connection.Exec("PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; PRAGMA cache_size = -100000;"+script))
	require.NoError(t, connection.Close())
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return content
}
