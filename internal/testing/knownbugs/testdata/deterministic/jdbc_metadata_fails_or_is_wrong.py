"""JDBC works. Needs java and Debian's libpostgresql-jdbc-java, as install_clients provides them.

Expected: DatabaseMetaData, ResultSetMetaData and an updatable ResultSet give what they give on PostgreSQL.
Actual: getPrimaryKeys, getIndexInfo and updateRow fail with 0A000, since _pg_expandarray returns a composite type.
--control calls only getTables and getColumns.
"""
from urllib.parse import urlparse

from harness import *

PROGRAM = """
import java.sql.*;
import java.util.concurrent.Callable;

public class Metadata {
    static void printOutcome(String name, Callable<Object> call) throws Exception {
        try {
            System.out.println(name + ": " + call.call());
        } catch (SQLException error) {
            System.out.println(name + ": ERROR " + error.getSQLState());
        }
    }

    public static void main(String[] arguments) throws Exception {
        Connection connection = DriverManager.getConnection(arguments[0]);
        DatabaseMetaData metadata = connection.getMetaData();
        printOutcome("getTables", () -> metadata.getTables(null, "public", "orders", null).next());
        printOutcome("getColumns", () -> metadata.getColumns(null, "public", "orders", "%").next());
        if (arguments.length > 1) return;
        printOutcome("getPrimaryKeys", () -> metadata.getPrimaryKeys(null, "public", "orders").next());
        printOutcome("getIndexInfo", () -> metadata.getIndexInfo(null, "public", "orders", false, true).next());
        printOutcome("getImportedKeys", () -> metadata.getImportedKeys(null, "public", "orders").next());
        ResultSet rows = connection.createStatement(ResultSet.TYPE_SCROLL_INSENSITIVE, ResultSet.CONCUR_UPDATABLE)
            .executeQuery("SELECT id, parent_id FROM orders");
        ResultSetMetaData columns = rows.getMetaData();
        printOutcome("column", () -> columns.getTableName(1) + " " + columns.isAutoIncrement(1) + " " + columns.isNullable(1));
        printOutcome("updateRow", () -> { rows.next(); rows.updateInt("parent_id", 1); rows.updateRow(); return true; });
    }
}
"""


def run_program(server):
    server.run_psql("CREATE TABLE orders (id serial PRIMARY KEY, parent_id int REFERENCES orders); INSERT INTO orders DEFAULT VALUES")
    source_path, dsn = server.directory / "Metadata.java", urlparse(server.dsns[0])
    source_path.write_text(PROGRAM)
    url = f"jdbc:postgresql://{dsn.hostname}:{dsn.port}/ordex?user=ordex&password={dsn.password}&sslmode=disable"
    command = ["java", "-cp", "/usr/share/java/postgresql.jar", source_path, url] + ["control"] * IS_CONTROL
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout.splitlines()


with Cluster() as cluster, Postgres() as postgres:
    actual, expected = run_program(cluster), run_program(postgres)
finish(actual == expected, f"lines that differ from PostgreSQL's: {[line for line in actual if line not in expected]}")
