# The Go scheduler under SQLite's threads
