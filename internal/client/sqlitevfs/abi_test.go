package sqlitevfs

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// generateABIAssertions returns C assertions that compare every declaration in header with SQLite's.
func generateABIAssertions(header string) []string {
	var assertions []string
	findAll := func(pattern, text string) [][]string {
		return regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1)
	}
	for _, match := range findAll(`(?m)^ +ABI_(\w+) =`, header) {
		assertions = append(assertions, fmt.Sprintf("ABI_%[1]s == SQLITE_%[1]s", match[1]))
	}
	for _, match := range findAll(`SLOT_(\w+) =`, header) {
		assertions = append(assertions, fmt.Sprintf("SLOT_%[1]s * sizeof(void *) == offsetof(sqlite3_api_routines, %[1]s)", match[1]))
	}
	for _, structure := range findAll(`(?s)struct abi_(\w+) \{(.*?)\};`, header) {
		for _, field := range findAll(`(?m)^[^(\n]*?(?:\(\*(\w+)\)\(.*|(\w+));$`, structure[2]) {
			assertions = append(assertions, fmt.Sprintf("offsetof(abi_%[1]s, %[2]s) == offsetof(sqlite3_%[1]s, %[2]s)", structure[1], field[1]+field[2]))
		}
	}
	return assertions
}

func TestABIMatchesSQLiteHeader(t *testing.T) {
	header, err := os.ReadFile("abi.h")
	if err != nil {
		t.Fatal(err)
	}
	directory, err := exec.Command("go", "list", "-f", "{{.Dir}}", "github.com/mattn/go-sqlite3").Output()
	if err != nil {
		t.Fatal(err)
	}
	assertions := generateABIAssertions(string(header))
	if len(assertions) < 90 {
		t.Fatalf("abi.h yields %d assertions, expected at least 90", len(assertions))
	}
	var source strings.Builder
	source.WriteString(`
		#include <stddef.h>
		#define SQLITE_CORE
		#include "sqlite3ext.h"
		#include "abi.h"
		#define abi_file sqlite3_file
		#define abi_vfs sqlite3_vfs
		#define CHECK_TYPE(result, name, parameters) result sqlite3_##name parameters;
		ABI_ROUTINES(CHECK_TYPE)
		#undef abi_file
		#undef abi_vfs
	`)
	for _, assertion := range assertions {
		fmt.Fprintf(&source, "_Static_assert(%s, %[1]q);\n", assertion)
	}
	compiler := exec.Command("cc", "-fsyntax-only", "-I.", "-I"+strings.TrimSpace(string(directory)), "-xc", "-")
	compiler.Stdin = strings.NewReader(source.String())
	if output, err := compiler.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}
