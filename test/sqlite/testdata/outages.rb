# Runs writes around outages, on the connection of docs/applications.md.
# Usage: outages.rb EXTENSION_PATH URI
require "fileutils"
require "sqlite3"

extension_path, uri = ARGV

# The extension must ignore the constants and local variables of its caller.
module Adapters
  module SQLite3; end

  def self.load_extension(extension_path)
    result = :unchanged
    ::SQLite3::Database.new(":memory:") { |loader| loader.enable_load_extension(true); loader.load_extension(extension_path) }
    -> { result }
  end
end
get_result = Adapters.load_extension(extension_path)

Open = SQLite3::Constants::Open
database = SQLite3::Database.new(uri, flags: Open::READWRITE | Open::CREATE | Open::URI)
database.busy_timeout = 5000

INSERT = "INSERT INTO item(value) VALUES (?) RETURNING id"
writes = [
  ->(value, &start_outage) { start_outage.call; database.execute(INSERT, [value]) },
  ->(value, &start_outage) { start_outage.call; database.get_first_value(INSERT, [value]) },
  ->(value, &start_outage) { database.transaction { database.execute(INSERT, [value]); start_outage.call } },
]
writes.each do |write|
  begin
    write.call("failed") { FileUtils.touch(ENV["OUTAGE_PATH"]) }
    abort "the write has succeeded, expected SQLite3::IOException"
  rescue SQLite3::IOException
    File.delete(ENV["OUTAGE_PATH"])
  end
  write.call("stored") {}
end

# This prints how many rows a write beside an unfinished one has stored at its return.
other = SQLite3::Database.new(uri, flags: Open::READWRITE | Open::URI)
database.prepare("UPDATE item SET value = 'stored' RETURNING id") do |unfinished|
  unfinished.step
  database.execute(INSERT, ["later"])
  puts other.get_first_value("SELECT count(*) FROM item WHERE value = 'later'")
  database.execute("DELETE FROM item WHERE value = 'later'")
end
abort "result is #{get_result.call.inspect}, expected :unchanged" if get_result.call != :unchanged
other.close
database.close
