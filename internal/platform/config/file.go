// Package config reads and writes the JSON configuration files.
package config

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"strings"

	"github.com/pumice-fleetworks/picket/internal/platform/durable"
	"github.com/pumice-fleetworks/picket/internal/platform/paths"
)

// PathHolder is a configuration with fields that name files or directories.
type PathHolder interface {
	// GetPaths returns those fields.
	GetPaths() []*string
}

// Validator is a configuration with constraints beyond its JSON types.
type Validator interface {
	Validate() error
}

// Load reads the JSON file at path and rejects unknown fields. If *T is a
// PathHolder, relative paths are resolved against the file's directory. If *T
// is a Validator, the result is validated.
func Load[T any](path string) (*T, error) {
	value := new(T)
	if err := decodeFile(path, value); err != nil {
		return nil, fmt.Errorf("load %s as a %s configuration: %w", path, strings.ToLower(reflect.TypeFor[T]().Name()), err)
	}
	return value, nil
}

func decodeFile(path string, value any) error {
	path, err := paths.MakeAbsolute(path)
	if err != nil {
		return err
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(content))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(value); err != nil {
		return explainDecodingError(content, err)
	}
	endOffset := decoder.InputOffset()
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return fmt.Errorf("unexpected data after the JSON value, which ends at offset %d", endOffset)
	}
	if holder, hasPaths := value.(PathHolder); hasPaths {
		for _, field := range holder.GetPaths() {
			if *field != "" && !filepath.IsAbs(*field) {
				*field = filepath.Join(filepath.Dir(path), *field)
			}
		}
	}
	if validator, hasConstraints := value.(Validator); hasConstraints {
		return validator.Validate()
	}
	return nil
}

// explainDecodingError adds the line of content at which err occurred.
func explainDecodingError(content []byte, err error) error {
	getLineNumber := func(offset int64) int { return 1 + bytes.Count(content[:max(offset-1, 0)], []byte("\n")) }
	if syntaxError, isSyntax := errors.AsType[*json.SyntaxError](err); isSyntax {
		return fmt.Errorf("line %d: %w (expected plain UTF-8 JSON, without comments, trailing commas or a byte order mark)", getLineNumber(syntaxError.Offset), err)
	}
	if typeError, isType := errors.AsType[*json.UnmarshalTypeError](err); isType {
		expected := "type " + typeError.Type.Kind().String()
		if typeError.Type == reflect.TypeFor[Duration]() {
			expected = `a duration such as "3s"`
		}
		return fmt.Errorf("line %d: %s is a JSON %s, expected %s", getLineNumber(typeError.Offset), cmp.Or(typeError.Field, "the file"), typeError.Value, expected)
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("the file is empty or truncated: it ends after %d bytes", len(content))
	}
	return err
}

// Save replaces the file at path with the JSON encoding of value. Paths are written as they are.
func Save(path string, value any) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return fmt.Errorf("encode configuration %s: %w", path, err)
	}
	return durable.WriteFile(path, append(content, '\n'), 0o644)
}
