// Command driverclient serves the protocol of package sqlclient with the Go driver.
//
// Usage: driverclient DATABASE
package main

import (
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"

	"github.com/mattn/go-sqlite3"

	"github.com/pumice-fleetworks/picket"
	"github.com/pumice-fleetworks/picket/test/sqlclient"
)

func main() {
	session := &session{dataSourceName: "file:" + os.Args[1]}
	requests, responses := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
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
