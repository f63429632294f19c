// Runs transactions on the pool of docs/applications.md around outages.
// Usage: java Outages.java EXTENSION_PATH URI [BEGIN | setSavepoint | commit | attach | lock STATEMENTS WRITE]
import com.zaxxer.hikari.HikariDataSource;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import org.sqlite.ProgressHandler;
import org.sqlite.SQLiteConfig.TransactionMode;
import org.sqlite.SQLiteConnection;

public class Outages {
    interface Call {
        void run() throws Exception;
    }

    static void expectFailure(Call call) throws Exception {
        try {
            call.run();
        } catch (SQLException expected) {
            return;
        }
        throw new AssertionError("the call has succeeded, expected SQLException");
    }

    static void failInOutage(Call call) throws Exception {
        Path outagePath = Files.createFile(Path.of(System.getenv("OUTAGE_PATH")));
        expectFailure(call);
        Files.delete(outagePath);
    }

    static void insertItem(Connection connection, String value) throws SQLException {
        try (var statement = connection.createStatement()) {
            statement.executeUpdate("INSERT INTO item(value) VALUES ('" + value + "')");
        }
    }

    static void checkAutocommitWrite(HikariDataSource pool, Connection other) throws SQLException {
        try (var connection = pool.getConnection()) {
            insertItem(connection, "autocommit");
        }
        deleteItems(other, "autocommit", 1);
    }

    static void deleteItems(Connection connection, String value, int expectedCount) throws SQLException {
        try (var statement = connection.createStatement()) {
            int rowCount = statement.executeUpdate("DELETE FROM item WHERE value = '" + value + "'");
            if (rowCount != expectedCount) {
                throw new AssertionError(rowCount + " rows are stored, expected " + expectedCount);
            }
        }
    }

    // Each borrower leaves its connection without a rollback.
    static void checkFailedModeChanges(String url) throws Exception {
        url += "&transaction_mode=IMMEDIATE&busy_timeout=0";
        try (var holder = DriverManager.getConnection(url); var pool = new HikariDataSource()) {
            pool.setJdbcUrl(url);
            pool.setMaximumPoolSize(1);
            try (var connection = pool.getConnection()) {
                holder.setAutoCommit(false);
                expectFailure(() -> connection.setAutoCommit(false));
                holder.setAutoCommit(true);
            }
            checkAutocommitWrite(pool, holder);
            try (var connection = pool.getConnection()) {
                holder.setAutoCommit(false);
                expectFailure(() -> connection.setAutoCommit(false));
                holder.setAutoCommit(true);
                connection.setAutoCommit(false);
                insertItem(connection, "rolled back");
            }
            try (var connection = pool.getConnection(); var statement = connection.createStatement()) {
                statement.execute("BEGIN");
                insertItem(connection, "failed");
                failInOutage(() -> statement.execute("COMMIT"));
            }
            checkAutocommitWrite(pool, holder);
            for (boolean callsCommit : new boolean[] {true, false}) {
                var connection = pool.getConnection();
                connection.setAutoCommit(false);
                insertItem(connection, "failed");
                if (callsCommit) {
                    failInOutage(connection::commit);
                }
                failInOutage(() -> connection.setAutoCommit(true));
                expectFailure(connection::close); // HikariCP attempts a rollback in autocommit mode.
                checkAutocommitWrite(pool, holder);
            }
        }
    }

    // A deferred constraint fails the COMMIT of setAutoCommit(true) and keeps the transaction, as a lock does.
    static void checkFailedFinalCommit(String url) throws Exception {
        try (var other = DriverManager.getConnection(url); var pool = new HikariDataSource()) {
            pool.setJdbcUrl(url + "&foreign_keys=true");
            pool.setMaximumPoolSize(1);
            try (var connection = pool.getConnection(); var statement = connection.createStatement()) {
                connection.setAutoCommit(false);
                statement.executeUpdate("CREATE TABLE child(id REFERENCES item DEFERRABLE INITIALLY DEFERRED)");
                statement.executeUpdate("INSERT INTO child VALUES (-1)");
                expectFailure(() -> connection.setAutoCommit(true));
                expectFailure(() -> connection.setAutoCommit(true));
            }
            checkAutocommitWrite(pool, other);
        }
    }

    // The connector's own COMMIT would fail after a statement that has ended beside the rows of a write.
    static void checkStatementBesideUnreadRows(String url) throws Exception {
        try (var other = DriverManager.getConnection(url); var pool = new HikariDataSource()) {
            pool.setJdbcUrl(url);
            pool.setMaximumPoolSize(1);
            for (boolean readsAllRows : new boolean[] {true, false}) {
                try (var connection = pool.getConnection(); var write = connection.createStatement();
                        var statement = connection.createStatement()) {
                    var rows = write.executeQuery("INSERT INTO item(value) VALUES ('returned') RETURNING id");
                    rows.next();
                    statement.execute("SELECT 1 WHERE 0");
                    expectFailure(() -> statement.execute("INSERT INTO item(value) VALUES ('refused')"));
                    try (var nestedRows = statement.executeQuery("INSERT INTO item(value) VALUES ('returned') RETURNING id")) {
                        while (nestedRows.next()) {}
                    }
                    if (readsAllRows) {
                        rows.next();
                    }
                }
                deleteItems(other, "returned", 2);
                checkAutocommitWrite(pool, other);
            }
        }
    }

    // The next borrower continues a transaction that SQL has begun, as on a local file.
    static void checkAbandonedTransactions(String url) throws Exception {
        try (var other = DriverManager.getConnection(url); var pool = new HikariDataSource()) {
            pool.setJdbcUrl(url);
            pool.setMaximumPoolSize(1);
            String insert = "INSERT INTO item(value) VALUES ('continued')";
            for (Call call : new Call[] {() -> runAsBorrower(pool, "BEGIN; " + insert),
                    () -> expectFailure(() -> runAsBorrower(pool, "BEGIN; " + insert + "; DELETE FROM missing; COMMIT"))}) {
                call.run();
                runAsBorrower(pool, insert + "; COMMIT");
                deleteItems(other, "continued", 2);
            }
        }
    }

    static void runAsBorrower(HikariDataSource pool, String sql) throws SQLException {
        try (var connection = pool.getConnection(); var statement = connection.createStatement()) {
            statement.executeUpdate(sql);
        }
    }

    // Prints how many rows a write has stored at its return, after another borrower has left a transaction open.
    static void writeAfterAbandonedTransaction(String url, String method) throws Exception {
        try (var other = DriverManager.getConnection(url); var query = other.createStatement(); var pool = new HikariDataSource()) {
            pool.setJdbcUrl(url);
            pool.setMaximumPoolSize(1);
            if (method.equals("BEGIN")) {
                runAsBorrower(pool, "BEGIN");
            } else {
                try (var connection = pool.getConnection()) {
                    connection.setSavepoint();
                    insertItem(connection, "failed");
                }
            }
            runAsBorrower(pool, "INSERT INTO item(value) VALUES ('later')");
            System.out.println(query.executeQuery("SELECT count(*) FROM item WHERE value = 'later'").getInt(1));
        }
    }

    // The BEGIN that follows a rollback meets a lock.
    static void checkLockedBegin(String url) throws Exception {
        try (var holder = DriverManager.getConnection(url + "&transaction_mode=IMMEDIATE");
                var connection = DriverManager.getConnection(url + "&busy_timeout=0")) {
            connection.setAutoCommit(false);
            connection.unwrap(SQLiteConnection.class).getConnectionConfig().setTransactionMode(TransactionMode.IMMEDIATE);
            holder.setAutoCommit(false);
            expectFailure(connection::rollback);
            holder.setAutoCommit(true);
            expectFailure(() -> insertItem(connection, "refused"));
            connection.rollback();
            insertItem(connection, "rolled back");
            connection.rollback();
        }
    }

    // other takes the write lock between a COMMIT and its BEGIN. This stores two rows.
    static void commitBeforeLockedBegin(String url, TransactionMode mode) throws Exception {
        try (var other = DriverManager.getConnection(url + "&transaction_mode=IMMEDIATE&busy_timeout=0");
                var connection = DriverManager.getConnection(url + "&busy_timeout=0&transaction_mode=" + mode)) {
            connection.setAutoCommit(false);
            insertItem(connection, "stored");
            ProgressHandler.setHandler(connection, 1, new ProgressHandler() {
                @Override
                protected int progress() {
                    try {
                        other.setAutoCommit(false);
                    } catch (SQLException expected) {
                        // The COMMIT has not released the lock yet.
                    }
                    return 0;
                }
            });
            connection.commit();
            ProgressHandler.clearHandler(connection);
            expectFailure(() -> insertItem(connection, "blocked"));
            connection.commit();
            other.setAutoCommit(true);
            insertItem(connection, "rolled back");
            connection.rollback();
            insertItem(connection, "stored");
            connection.commit();
            expectFailure(() -> other.setAutoCommit(false)); // Without a conflict, BEGIN takes its locks.
        }
    }

    // Prints the result codes of a commit whose next BEGIN meets the lock of an attached file, and of a write during that lock.
    static void commitBesideLockedAttachment(String url) throws Exception {
        try (var holder = DriverManager.getConnection("jdbc:sqlite:other.db?transaction_mode=IMMEDIATE");
                var connection = DriverManager.getConnection(url + "&busy_timeout=0"); var statement = connection.createStatement()) {
            statement.execute("ATTACH 'file:other.db?vfs=unix' AS other");
            connection.setAutoCommit(false);
            insertItem(connection, "stored");
            connection.unwrap(SQLiteConnection.class).getConnectionConfig().setTransactionMode(TransactionMode.IMMEDIATE);
            holder.setAutoCommit(false);
            System.out.println(getResultCode(connection::commit) + " " + getResultCode(() -> insertItem(connection, "refused")));
        }
    }

    static int getResultCode(Call call) throws Exception {
        try {
            call.run();
            return 0;
        } catch (SQLException failure) {
            return failure.getErrorCode();
        }
    }

    // The COMMIT after statements fails, and write is that of another connection.
    static void writeAfterFailedCommit(String url, String statements, String write) throws Exception {
        try (var writer = DriverManager.getConnection(url); var statement = writer.createStatement();
                var other = DriverManager.getConnection(url + "&busy_timeout=0"); var otherStatement = other.createStatement()) {
            statement.executeUpdate(statements);
            expectFailure(() -> statement.execute("COMMIT"));
            otherStatement.executeUpdate(write);
        }
    }

    // No call of the VFS fails.
    static void checkConflict(String url) throws Exception {
        var pool = new HikariDataSource(); // With its proxies, this frame has no object of sqlite-jdbc.
        pool.setJdbcUrl(url);
        pool.setMaximumPoolSize(1);
        try (pool; var connection = pool.getConnection(); var statement = connection.createStatement()) {
            connection.setAutoCommit(false);
            for (int index = 0; index < 2000; index++) {
                connection.releaseSavepoint(connection.setSavepoint());
            }
            expectFailure(() -> statement.execute("INSERT OR ROLLBACK INTO item VALUES (7, 'failed'), (7, 'failed')"));
            connection.setSavepoint(); // The loop has compiled this method, so its frame lacks the connection.
            expectFailure(() -> insertItem(connection, "refused"));
            connection.rollback();
            insertItem(connection, "rolled back");
            connection.rollback();
        }
    }

    // Prints how many rows a write beside an unfinished one has stored at its return.
    static void writeBesideUnreadRows(String url) throws Exception {
        try (var connection = DriverManager.getConnection(url); var other = DriverManager.getConnection(url);
                var statement = connection.createStatement(); var query = other.createStatement()) {
            statement.executeQuery("UPDATE item SET value = 'stored' RETURNING id").next();
            insertItem(connection, "later");
            System.out.println(query.executeQuery("SELECT count(*) FROM item WHERE value = 'later'").getInt(1));
            connection.createStatement().executeUpdate("DELETE FROM item WHERE value = 'later'");
        }
    }

    public static void main(String[] arguments) throws Exception {
        try (var loader = DriverManager.getConnection("jdbc:sqlite::memory:?enable_load_extension=true")) {
            loader.createStatement().execute("SELECT load_extension('" + arguments[0] + "')");
        }
        if (arguments.length > 2 && arguments[2].equals("commit")) {
            commitBeforeLockedBegin("jdbc:sqlite:" + arguments[1], TransactionMode.IMMEDIATE);
            commitBeforeLockedBegin("jdbc:sqlite:" + arguments[1], TransactionMode.EXCLUSIVE);
            return;
        }
        if (arguments.length > 2 && arguments[2].equals("attach")) {
            commitBesideLockedAttachment("jdbc:sqlite:" + arguments[1]);
            return;
        }
        if (arguments.length > 2 && arguments[2].equals("lock")) {
            writeAfterFailedCommit("jdbc:sqlite:" + arguments[1], arguments[3], arguments[4]);
            return;
        }
        if (arguments.length > 2) {
            writeAfterAbandonedTransaction("jdbc:sqlite:" + arguments[1], arguments[2]);
            return;
        }
        checkAbandonedTransactions("jdbc:sqlite:" + arguments[1]);
        checkFailedFinalCommit("jdbc:sqlite:" + arguments[1]);
        checkStatementBesideUnreadRows("jdbc:sqlite:" + arguments[1]);
        checkLockedBegin("jdbc:sqlite:" + arguments[1]);
        checkFailedModeChanges("jdbc:sqlite:" + arguments[1]);
        checkConflict("jdbc:sqlite:" + arguments[1]);
        try (var pool = new HikariDataSource()) {
            pool.setJdbcUrl("jdbc:sqlite:" + arguments[1]);
            pool.setMaximumPoolSize(1);
            try (var connection = pool.getConnection(); var statement = connection.createStatement()) {
                failInOutage(() -> statement.executeQuery("INSERT INTO item(value) VALUES ('failed') RETURNING id").close());
            }
            for (String recovery : new String[] {"rollback", "close", "write"}) {
                try (var connection = pool.getConnection()) {
                    connection.setAutoCommit(false);
                    insertItem(connection, "failed");
                    failInOutage(connection::commit);
                    if (recovery.equals("rollback")) {
                        connection.rollback();
                    } else if (recovery.equals("write")) {
                        expectFailure(() -> insertItem(connection, "refused"));
                        expectFailure(connection::commit);
                    }
                }
                try (var connection = pool.getConnection()) {
                    connection.setAutoCommit(false);
                    insertItem(connection, "rolled back");
                    connection.rollback();
                    insertItem(connection, "stored");
                    connection.commit();
                }
            }
        }
        writeBesideUnreadRows("jdbc:sqlite:" + arguments[1]);
    }
}
