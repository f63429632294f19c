package picket

import (
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/pumice-fleetworks/picket/internal/client/engine"
)

var escapePattern = regexp.MustCompile(`%[[:xdigit:]]{2}`)

// decodeURIComponent keeps '+' and an incomplete escape, and ends at %00, as SQLite does.
func decodeURIComponent(text string) string {
	text, _, _ = strings.Cut(text, "%00")
	return escapePattern.ReplaceAllStringFunc(text, func(escape string) string {
		decoded, _ := url.PathUnescape(escape) // It is valid.
		return decoded
	})
}

func parseURIQuery(query string) url.Values {
	parameters := url.Values{}
	for pair := range strings.SplitSeq(query, "&") {
		if key, value, _ := strings.Cut(pair, "="); key != "" {
			parameters.Add(decodeURIComponent(key), decodeURIComponent(value))
		}
	}
	return parameters
}

// splitDataSourceName finds the same name and parameters in a URI as SQLite does, so that the driver and the extension open one database.
func splitDataSourceName(dataSourceName string) (name string, parameters url.Values, err error) {
	uri, isURI := strings.CutPrefix(dataSourceName, "file:")
	if !isURI {
		name, query, _ := strings.Cut(dataSourceName, "?")
		parameters, err = url.ParseQuery(query)
		return name, parameters, err
	}
	uri, _, _ = strings.Cut(uri, "#")
	name, query, _ := strings.Cut(uri, "?")
	if remainder, hasAuthority := strings.CutPrefix(name, "//"); hasAuthority {
		authority, _, _ := strings.Cut(remainder, "/")
		if authority != "" && authority != "localhost" {
			return "", nil, fmt.Errorf(`the URI has the authority %q, expected none or "localhost"`, authority)
		}
		name = remainder[len(authority):]
	}
	return decodeURIComponent(name), parseURIQuery(query), nil
}

func parseDataSourceName(dataSourceName string) (request engine.OpenRequest, uri string, err error) {
	name, parameters, err := splitDataSourceName(dataSourceName)
	if err != nil {
		return request, "", err
	}
	mode := parameters.Get("mode")
	if name == ":memory:" || mode == "memory" {
		return request, "", errors.New("an in-memory database is not stored in the cluster; use the sqlite3 driver")
	}
	if vfs := parameters.Get("vfs"); vfs != "" && vfs != "picket" {
		return request, "", fmt.Errorf("vfs is %q, expected picket or none; use the sqlite3 driver for a local file", vfs)
	}
	if !slices.Contains([]string{"", "ro", "rw", "rwc"}, mode) {
		return request, "", fmt.Errorf("mode is %q, expected ro, rw or rwc", mode)
	}
	parameters.Set("vfs", "picket")
	// The VFS shares no cache either way, but a shared open would hold a global mutex of SQLite.
	parameters.Set("cache", "private")
	request = engine.OpenRequest{Name: name, Parameters: parameters, Creates: mode == "" || mode == "rwc", IsReadOnly: mode == "ro"}
	return request, request.FormatURI(), nil
}
