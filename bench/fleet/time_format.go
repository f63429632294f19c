package main

import (
	"cmp"
	"fmt"
	"strings"
)

// formatTimeTable returns Markdown: a table of the steps, one of the parts of a commit, and a list of the limits' methods.
func formatTimeTable(rows []timeRow) string {
	if len(rows) == 0 {
		return ""
	}
	var text strings.Builder
	addRow := func(cells ...string) { fmt.Fprintf(&text, "| %s |\n", strings.Join(cells, " | ")) }
	addHeader := func(cells ...string) {
		addRow(cells...)
		fmt.Fprintf(&text, "|%s\n", strings.Repeat("---|", len(cells)))
	}
	escape := strings.NewReplacer("|", `\|`, "\n", " ").Replace

	text.WriteString("Times are those by which half, 90% and all of the machines had finished. Shares are of the cores until the 90%, for app / storage machines.\n\n")
	addHeader("Step", "Limit", "Half", "90%", "Last", "Typical commit", "p99", "Computing", "Sending", "On disk", "Stolen", "Idle", "Why the last were last")
	for _, row := range rows {
		times := make([]string, 5)
		for index, seconds := range row.FinishSeconds {
			times[index] = formatSeconds(seconds)
		}
		if row.UnfinishedCount > 0 {
			times[2] = fmt.Sprintf("%d unfinished after %s", row.UnfinishedCount, times[2])
		}
		if row.Commit != nil {
			times[3], times[4] = formatSeconds(row.Commit.P50/1e3), formatSeconds(row.Commit.P99/1e3)
		}
		app, storage := row.AppPercent, row.StoragePercent
		formatShares := func(app, storage float64) string { return fmt.Sprintf("%.0f / %.0f%%", max(app, 0), max(storage, 0)) }
		addRow(escape(row.Name), formatSeconds(row.LimitSeconds), times[0], times[1], times[2], times[3], times[4],
			formatShares(app.Computing, storage.Computing), formatShares(app.Sending, storage.Sending), formatShares(app.Disk, storage.Disk),
			formatShares(app.Stolen, storage.Stolen), formatShares(app.Idle, storage.Idle), row.TailCause)
	}

	text.WriteString("\nWhat a commit waits for, as means in ms:\n\n")
	addHeader("Step", "Limit", "Typical over limit", "Earlier commits", "BEGIN to COMMIT", "Of that, misses", "Misses", "Of that, the record",
		"Median round trip", "A read in a node", "A disk read", "A record in a node", "A flush")
	for _, row := range rows {
		if c := row.Commit; c != nil {
			cells := []string{escape(row.Name)}
			for _, value := range []float64{
				c.Limit, c.P50 / cmp.Or(c.Limit, 1), c.Queue, c.Service, c.Waits.MissMilliseconds, c.Waits.MissCount, c.Waits.CommitMilliseconds,
				c.MedianRoundTrip, c.NodeRead, c.DiskRead, c.NodeAppend, c.Flush,
			} {
				cells = append(cells, fmt.Sprintf("%.2f", value))
			}
			addRow(cells...)
		}
	}

	text.WriteString("\nThe limits:\n\n")
	for _, row := range rows {
		fmt.Fprintf(&text, "- %s: %s.\n", escape(row.Name), row.LimitMethod)
	}
	return text.String()
}

func formatSeconds(seconds float64) string {
	if seconds < 1 {
		return fmt.Sprintf("%.1f ms", 1e3*seconds)
	}
	return fmt.Sprintf("%.1f s", seconds)
}
