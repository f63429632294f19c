package runahead

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/ext/fts5"
	"github.com/ncruces/go-sqlite3/ext/rtree"
	"github.com/ncruces/go-sqlite3/util/vfsutil"
	"github.com/ncruces/go-sqlite3/vfs"

	"github.com/pumice-fleetworks/picket/internal/client/btree"
	"github.com/pumice-fleetworks/picket/internal/platform/panics"
)

const (
	// maxShadowSize is the limit of a shadow's memory, and the address space that it reserves.
	maxShadowSize = 8 << 20
	// baseShadowSize is the resident memory of a shadow, apart from its schema and pages.
	baseShadowSize = 384 << 10
	// maxStatementCount is the number of prepared statements that a shadow keeps.
	maxStatementCount = 32
	// maxDefinitionCount bounds the functions and modules that one statement can add to a shadow.
	maxDefinitionCount = 16
	maxRandomBlobSize  = 64 << 10
)

// The shadow's commits and spills are discarded, so it needs no journal, and its memory does not grow with a statement's writes.
// With writable_schema, SQLite tolerates the absence of an index entry that it deletes. It would tolerate a failed load of the schema too,
// so it follows that load.
const shadowSettings = `PRAGMA trusted_schema = ON; PRAGMA temp_store = MEMORY; PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; PRAGMA cache_size = -1500;
	PRAGMA ignore_check_constraints = ON; SELECT 1 FROM sqlite_schema LIMIT 0; PRAGMA writable_schema = ON`

// treeQuery has a row for each tree, and for each stored column of a table with row IDs. The last column is a serial type that satisfies NOT NULL and STRICT.
const treeQuery = `SELECT rootpage, s.type = 'index' OR EXISTS (SELECT 1 FROM pragma_index_info(s.name)),
		CASE WHEN NOT c."notnull" THEN 0 WHEN c.type LIKE 'BLOB' THEN 12 WHEN c.type LIKE '%TEXT%' OR c.type LIKE '%CHAR%' THEN 13 ELSE 8 END
	FROM sqlite_schema s LEFT JOIN pragma_table_xinfo(iif(rootpage > 0, s.name, '')) c ON c.hidden != 2 WHERE rootpage > 0`

// schemaKey is equal for the databases that one shadow can serve.
type schemaKey struct {
	// header has no cookie.
	header  btree.Header
	rowHash uint64
}

// shadow is a connection of a private SQLite, which is translated to Go and confined to its own memory.
type shadow struct {
	key         schemaKey
	connection  *sqlite3.Conn
	file        *shadowFile
	treesByRoot map[uint32]btree.Tree
	statements  map[string]*sqlite3.Stmt
	randomCount uint32
	// size is an estimate of the resident memory, which never shrinks.
	size, schemaSize int
	releaseTime      time.Time
}

// runPass runs the statement of p, and opens the connection first if necessary. After a panic, or if that open has failed, the shadow is not reusable.
func (s *shadow) runPass(p *pass) (isReusable bool, err error) {
	defer panics.Capture(&err)
	if s.connection == nil {
		if err := s.open(p); err != nil {
			return false, err
		}
	}
	s.file.startPass(p, s.treesByRoot)
	s.connection.SetInterrupt(p)
	s.randomCount = 0
	err = s.runStatement(p)
	s.size = max(s.size, baseShadowSize+s.schemaSize+min(2*p.readCount*p.header.PageSize, maxShadowSize))
	s.file.pass = nil
	s.connection.SetInterrupt(context.Background())
	return true, err
}

func (s *shadow) open(p *pass) (err error) {
	registerVFS()
	if s.connection, err = sqlite3.OpenContext(sqlite3.WithMaxMemory(context.Background(), maxShadowSize), "file:shadow?vfs="+vfsName); err != nil {
		return err
	}
	handle, err := s.connection.FileControl("main", sqlite3.FCNTL_FILE_POINTER)
	if err != nil {
		return err
	}
	s.file, _ = vfsutil.UnwrapFile[*shadowFile](handle.(vfs.File))
	s.file.startPass(p, nil)
	s.statements = map[string]*sqlite3.Stmt{}
	s.connection.Limit(sqlite3.LIMIT_ATTACHED, 0)
	for _, option := range []sqlite3.DBConfig{sqlite3.DBCONFIG_DQS_DDL, sqlite3.DBCONFIG_DQS_DML} {
		if _, err := s.connection.Config(option, true); err != nil {
			return err
		}
	}
	if err := errors.Join(s.connection.AnyCollationNeeded(), s.replaceRandomFunctions(), s.connection.Exec(shadowSettings)); err != nil {
		return err
	}
	return errors.Join(s.loadTrees(), s.replaceDeletesWithLookups())
}

// replaceRandomFunctions makes them count from 1 in each pass. The application's values are unpredictable, and these keep
// all such keys in the same few pages, instead of requesting new ones in every pass.
func (s *shadow) replaceRandomFunctions() error {
	return errors.Join(
		s.connection.CreateFunction("random", 0, sqlite3.INNOCUOUS, func(result sqlite3.Context, _ ...sqlite3.Value) {
			s.randomCount++
			result.ResultInt64(int64(s.randomCount))
		}),
		s.connection.CreateFunction("randomblob", 1, sqlite3.INNOCUOUS, func(result sqlite3.Context, arguments ...sqlite3.Value) {
			s.randomCount++
			size := min(max(arguments[0].Int64(), 1), maxRandomBlobSize)
			value := binary.BigEndian.AppendUint32(make([]byte, size, size+4), s.randomCount)
			result.ResultBlob(value[4:])
		}))
}

func (s *shadow) loadTrees() error {
	query, _, err := s.connection.Prepare(treeQuery)
	if err != nil {
		return err
	}
	s.treesByRoot = map[uint32]btree.Tree{}
	for query.Step() {
		rootIndex := uint32(query.ColumnInt64(0) - 1)
		s.treesByRoot[rootIndex] = btree.Tree{IsIndex: query.ColumnBool(1), SerialTypes: append(s.treesByRoot[rootIndex].SerialTypes, byte(query.ColumnInt(2)))}
	}
	schemaSize, _, err := s.connection.Status(sqlite3.DBSTATUS_SCHEMA_USED, false)
	s.schemaSize = 2 * int(schemaSize)
	return errors.Join(err, query.Close())
}

func (s *shadow) runStatement(p *pass) error {
	if _, err := s.connection.Config(sqlite3.DBCONFIG_ENABLE_FKEY, p.statement.HasForeignKeys); err != nil {
		return err
	}
	statement, err := s.prepareStatement(p.statement.SQL)
	if err != nil {
		return err
	}
	if p.statement.ExpandedSQL != "" {
		err = bindLiterals(statement, p.statement.SQL, p.statement.ExpandedSQL)
	}
	if err == nil {
		p.startExecution()
		for statement.Step() {
			// Only the reads count.
		}
		err = statement.Reset()
	}
	return errors.Join(err, statement.ClearBindings())
}

func (s *shadow) prepareStatement(sql string) (*sqlite3.Stmt, error) {
	if statement := s.statements[sql]; statement != nil {
		return statement, nil
	}
	for evictedSQL, evicted := range s.statements {
		if len(s.statements) < maxStatementCount {
			break
		}
		delete(s.statements, evictedSQL)
		_ = evicted.Close() // It has been reset.
	}
	statement, _, err := s.connection.Prepare(sql)
	for count := 0; err != nil && count < maxDefinitionCount && s.defineMissingName(err); count++ {
		statement, _, err = s.connection.Prepare(sql)
	}
	if err != nil {
		return nil, err
	}
	s.statements[sql] = statement
	return statement, nil
}

// defineMissingName reports whether it has added what err misses. A function of the application becomes one that returns its first argument.
func (s *shadow) defineMissingName(err error) (isDefined bool) {
	message := err.Error()
	if _, name, isFound := strings.Cut(message, "no such module: "); isFound {
		name = strings.ToLower(name)
		return name == "fts5" && fts5.Register(s.connection) == nil || strings.HasPrefix(name, "rtree") && rtree.Register(s.connection) == nil
	}
	_, name, isFound := strings.Cut(message, "no such function: ")
	if !isFound { // The schema names it.
		_, name, isFound = strings.Cut(strings.TrimSuffix(message, "()"), "unknown function: ")
	}
	return isFound && s.connection.CreateFunction(name, -1, sqlite3.DETERMINISTIC|sqlite3.INNOCUOUS, func(result sqlite3.Context, arguments ...sqlite3.Value) {
		if len(arguments) > 0 {
			result.ResultValue(arguments[0])
		}
	}) == nil
}

// close frees the memory in any state. A Close panics for a lack of memory, and after a panic inside SQLite the connection's calls SQLite no more.
func (s *shadow) close() error {
	if s.connection == nil {
		return nil
	}
	for _, statement := range slices.Collect(s.connection.Stmts()) {
		_ = closeSafely(statement) // The error is that of its last step.
	}
	if closeSafely(s.connection) == nil {
		return nil
	}
	return closeSafely(s.connection)
}

func closeSafely(closer io.Closer) (err error) {
	defer panics.Capture(&err)
	return closer.Close()
}
