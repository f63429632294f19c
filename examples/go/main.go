// This program counts its own runs. Usage: PICKET_CONFIG=DIR/client.json go run ./examples/go
package main

import (
	"database/sql"
	"errors"
	"fmt"
	"log"

	_ "github.com/pumice-fleetworks/picket"
)

func main() {
	visitCount, err := recordVisit()
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(visitCount)
}

func recordVisit() (visitCount int, err error) {
	database, err := sql.Open("picket", "visits")
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, database.Close()) }() // Releases the lease.

	if _, err := database.Exec("CREATE TABLE IF NOT EXISTS visit(language TEXT); INSERT INTO visit VALUES (?)", "Go"); err != nil {
		return 0, err
	}
	err = database.QueryRow("SELECT count(*) FROM visit").Scan(&visitCount)
	return visitCount, err
}
