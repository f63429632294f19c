// Inserts a row through each of three successive class loaders, as a redeployed application does.
// Usage: Redeployment.java EXTENSION_PATH URI JAR_PATH...
import java.io.File;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Driver;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Properties;
import javax.sql.DataSource;

public class Redeployment {
    static void closePoolInTransaction(ClassLoader loader, String uri) throws Exception {
        var source = loader.loadClass("org.sqlite.SQLiteDataSource").getConstructor().newInstance();
        source.getClass().getMethod("setUrl", String.class).invoke(source, "jdbc:sqlite:" + uri);
        try (var pool = (AutoCloseable) loader.loadClass("com.zaxxer.hikari.HikariDataSource").getConstructor().newInstance()) {
            pool.getClass().getMethod("setDataSource", DataSource.class).invoke(pool, source);
            pool.getClass().getMethod("setMaximumPoolSize", int.class).invoke(pool, 1);
            try (var connection = ((DataSource) pool).getConnection(); var statement = connection.createStatement()) {
                statement.executeUpdate("BEGIN");
                statement.executeUpdate("DELETE FROM item");
            }
        }
    }

    static void runApplication(String extensionPath, String uri, URL[] jars) throws Exception {
        try (var loader = new URLClassLoader(jars, ClassLoader.getPlatformClassLoader())) {
            var driver = (Driver) loader.loadClass("org.sqlite.JDBC").getConstructor().newInstance();
            var properties = new Properties();
            properties.put("enable_load_extension", "true");
            try (var connection = driver.connect("jdbc:sqlite::memory:", properties); var statement = connection.createStatement()) {
                statement.execute("SELECT load_extension('" + extensionPath + "')");
            }
            try (var connection = driver.connect("jdbc:sqlite:" + uri, properties); var statement = connection.createStatement()) {
                try {
                    statement.executeUpdate("BEGIN; DELETE FROM item; DELETE FROM missing; COMMIT");
                    throw new AssertionError("the batch has succeeded, expected an SQLException");
                } catch (SQLException expected) {
                    statement.executeUpdate("ROLLBACK; INSERT INTO item(value) VALUES ('stored')");
                }
            }
            closePoolInTransaction(loader, uri);
        }
        // Only a class of the driver's own loader could deregister it.
        var drivers = DriverManager.class.getDeclaredField("registeredDrivers");
        drivers.setAccessible(true);
        ((List<?>) drivers.get(null)).clear();
    }

    static void waitForUnload() throws Exception {
        for (int attempt = 0; Files.readString(Path.of("/proc/self/maps")).contains("libsqlitejdbc"); attempt++) {
            if (attempt == 600) {
                throw new AssertionError("libsqlitejdbc is loaded after 600 collections, expected its unload");
            }
            System.gc();
            Thread.sleep(50);
        }
    }

    public static void main(String[] arguments) throws Exception {
        var jars = new URL[arguments.length - 2];
        for (int index = 0; index < jars.length; index++) {
            jars[index] = new File(arguments[index + 2]).toURI().toURL();
        }
        for (int deployment = 0; deployment < 3; deployment++) {
            runApplication(arguments[0], arguments[1], jars);
            waitForUnload();
        }
    }
}
