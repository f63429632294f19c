# The Go driver kept a lease after its last Close, and decoded URIs unlike SQLite

Found by models that tested the connectors and backups.

**Close.** With a statement of `sql.Conn.PrepareContext` still open, `Close` returned nil and the process remained the owner. `database/sql` does not close such a statement, and
`sqlite3_close_v2` defers the close until it is finalized. The connection now tracks its statements, and closes them first. The cost is a map entry for each prepared statement.
`TestCloseReleasesTheLeaseDespiteAnOpenStatement` shows it.

**URIs.** A snapshot labelled by `date -Iseconds` opened in the extension, and was missing in the driver. `url.ParseQuery` reads `+` as a space, and refuses `;` and a lone `%`.
The driver now decodes the name and the parameters of a `file:` URI by the rules of `sqlite3ParseUri`. Its other form has no counterpart in SQLite and keeps Go's rules, which programs that use `url.QueryEscape` need.
A `file:` URI with `+` for a space must be changed. `TestDriverAndExtensionFindTheSameLabelInAURI` shows it.
