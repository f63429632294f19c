// This program counts its own runs with GORM. Usage: PICKET_CONFIG=DIR/client.json go run .
package main

import (
	"errors"
	"fmt"
	"log"

	"gorm.io/driver/sqlite"
	"gorm.io/gorm"

	_ "github.com/pumice-fleetworks/picket"
)

type visitor struct {
	gorm.Model
	Name  string `gorm:"index"`
	Pages []page
}

type page struct {
	gorm.Model
	VisitorID uint
	Path      string
}

func main() {
	database, err := gorm.Open(sqlite.Dialector{DriverName: "picket", DSN: "visitors?_journal_mode=WAL&_foreign_keys=on"})
	if err != nil {
		log.Fatal(err)
	}
	pool, err := database.DB()
	if err != nil {
		log.Fatal(err)
	}
	var visitors []visitor
	err = errors.Join(
		database.AutoMigrate(&visitor{}, &page{}),
		database.Create(&visitor{Name: "GORM", Pages: []page{{Path: "/"}, {Path: "/about"}}}).Error,
		database.Preload("Pages").Find(&visitors).Error,
		pool.Close(),
	)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(len(visitors), "visitors, the first with", len(visitors[0].Pages), "pages")
}
