// Command driverclient serves the protocol of package sqlclient with the Go driver.
//
// Usage: driverclient DATABASE [DATABASE...]
//
// The first database is served on standard input and output, and the others on sockets from descriptor 3 on.
package main

import (
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"os"

	"github.com/mattn/go-sqlite3"

	"github.com/pumice-fleetworks/picket"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

func main() {
	for index, database := range os.Args[2:] {
		socket := os.NewFile(uintptr(3+index), database)
		go serveRequests(database, socket, socket)
	}
	serveRequests(os.Args[1], os.Stdin, os.Stdout)
}

func serveRequests(database string, input io.Reader, output io.Writer) {
	session := &session{dataSourceName: "file:" + database}
	requests, responses := json.NewDecoder(input), json.NewEncoder(output)
	for requests.More() {
		var statements []string
		if err := requests.Decode(&statements); err != nil {
			log.Fatal(err)
		}
		output, err := session.handleRequest(context.Background(), statements)
		response := sqlclient.Response{Output: output}
		if err != nil {
			sqliteError, _ := errors.AsType[sqlite3.Error](err)
			response.Error = &sqlclient.Error{Code: int(sqliteError.Code), Message: fmt.Sprintf("%v (last cause: %v)", err, picket.GetLastError())}
		}
		if err := responses.Encode(response); err != nil {
			log.Fatal(err)
		}
	}
	if err := session.closeConnection(); err != nil {
		log.Fatal(err)
	}
}

// session pins one connection, so that database/sql neither retries nor reopens.
type session struct {
	dataSourceName string
	database       *sql.DB
	connection     *sql.Conn
}

func (s *session) handleRequest(ctx context.Context, statements []string) (output string, err error) {
	if len(statements) == 0 {
		return "", s.closeConnection()
	}
	if s.connection == nil {
		if err := s.openConnection(ctx); err != nil {
			return "", err
		}
	}
	for _, statement := range statements {
		if output, err = sqlclient.QueryRows(ctx, s.connection, statement); err != nil {
			return "", err
		}
	}
	return output, nil
}

func (s *session) openConnection(ctx context.Context) (err error) {
	if s.database, err = sql.Open("picket", s.dataSourceName); err != nil {
		return err
	}
	if s.connection, err = s.database.Conn(ctx); err != nil {
		return errors.Join(err, s.database.Close())
	}
	return nil
}

func (s *session) closeConnection() error {
	if s.connection == nil {
		return nil
	}
	_ = s.connection.Close() // Fails only if the driver has already discarded the connection.
	s.connection = nil
	return s.database.Close()
}
