package engineabi

import (
	"cmp"
	"flag"
	"fmt"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumice-fleetworks/picket/internal/protocol/placement"
)

var updatesHeader = flag.Bool("update", false, "rewrite "+headerPath)

const (
	headerPath   = "../sqlitevfs/engine.h"
	headerFormat = `// Code generated from package engineabi, which has the comments. DO NOT EDIT.
// clang-format off
#ifndef PICKET_ENGINE_H
#define PICKET_ENGINE_H

#include <stdbool.h>
#include <stdint.h>

#include "abi.h"

enum {
%s};

%s%s
#endif
`
)

var (
	wordReplacer = strings.NewReplacer("SQLite", "Abi", "WAL", "Wal", "IOErr", "Ioerr", "NotFound", "Notfound", "CantOpen", "Cantopen", "ShmLock", "Shmlock")
	wordBoundary = regexp.MustCompile(`([a-z])([A-Z])`)
)

func convertToSnakeCase(name string) string {
	return strings.ToLower(wordBoundary.ReplaceAllString(wordReplacer.Replace(name), "${1}_$2"))
}

// structureWriter declares each structure after those that it contains.
type structureWriter struct {
	text       strings.Builder
	isDeclared map[string]bool
}

// convertType returns the C type of goType, and the suffix of a declarator.
func (w *structureWriter) convertType(goType types.Type) (name, suffix string) {
	if wordType, isAtomic := strings.CutPrefix(goType.String(), "sync/atomic."); isAtomic {
		return strings.ToLower(wordType) + "_t", ""
	}
	switch underlying := goType.Underlying().(type) {
	case *types.Array:
		name, suffix = w.convertType(underlying.Elem())
		return name, fmt.Sprintf("[%d]%s", underlying.Len(), suffix)
	case *types.Struct:
		name = "picket_" + convertToSnakeCase(goType.(*types.Named).Obj().Name())
		w.declareStructure(name, underlying)
		return name, ""
	case *types.Basic:
		if underlying.Kind() == types.Bool {
			return "bool", ""
		}
		return underlying.Name() + "_t", ""
	default:
		panic(fmt.Sprintf("a field has the type %s, expected one without pointers", goType))
	}
}

func (w *structureWriter) declareStructure(name string, structure *types.Struct) {
	if w.isDeclared[name] {
		return
	}
	w.isDeclared[name] = true
	var fields strings.Builder
	for field := range structure.Fields() {
		fieldType, suffix := w.convertType(field.Type())
		fmt.Fprintf(&fields, "    %s %s%s;\n", fieldType, convertToSnakeCase(field.Name()), suffix)
	}
	fmt.Fprintf(&w.text, "\ntypedef struct {\n%s} %s;\n_Static_assert(sizeof(%[2]s) == %d, \"expected the size in Go\");\n",
		fields.String(), name, types.SizesFor("gc", runtime.GOARCH).Sizeof(structure))
}

// listDeclarations returns the package's declarations in the order of the source.
func listDeclarations(t *testing.T) (declarations []types.Object) {
	t.Helper()
	fileSet := token.NewFileSet()
	var files []*ast.File
	for _, path := range []string{"sqlite.go", "call.go", "locks.go", "state.go", "agent.go"} {
		file, err := parser.ParseFile(fileSet, path, nil, 0)
		require.NoError(t, err)
		files = append(files, file)
	}
	checked, err := (&types.Config{Importer: importer.ForCompiler(fileSet, "source", nil)}).Check("engineabi", fileSet, files, nil)
	require.NoError(t, err)
	for _, name := range checked.Scope().Names() {
		declarations = append(declarations, checked.Scope().Lookup(name))
	}
	slices.SortFunc(declarations, func(a, b types.Object) int { return cmp.Compare(a.Pos(), b.Pos()) })
	return declarations
}

func TestHeaderIsCurrent(t *testing.T) {
	require.Equal(t, placement.BlockSize, BlockSize)
	var constants, assertions strings.Builder
	structures := structureWriter{isDeclared: map[string]bool{}}
	for _, declaration := range listDeclarations(t) {
		name := strings.ToUpper(convertToSnakeCase(declaration.Name()))
		switch constant, isConstant := declaration.(*types.Const); {
		case !isConstant:
			if _, isType := declaration.(*types.TypeName); isType {
				structures.convertType(declaration.Type())
			}
		case strings.HasPrefix(name, "ABI_"):
			fmt.Fprintf(&assertions, "_Static_assert(%s == %s, \"expected the value in Go\");\n", name, constant.Val())
		default:
			fmt.Fprintf(&constants, "    %s = %s,\n", name, constant.Val())
		}
	}
	expected := fmt.Sprintf(headerFormat, constants.String(), assertions.String(), structures.text.String())
	if *updatesHeader {
		require.NoError(t, os.WriteFile(headerPath, []byte(expected), 0o644))
	}
	actual, err := os.ReadFile(headerPath)
	require.NoError(t, err)
	require.Equal(t, expected, string(actual), "run go generate ./internal/client/engineabi")
}
