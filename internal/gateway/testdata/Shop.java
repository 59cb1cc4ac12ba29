import java.sql.*;
import java.time.OffsetDateTime;
import java.util.*;

/** Runs the client contract of clients_test.go with JDBC. */
public class Shop {
  public static void main(String[] pages) throws SQLException {
    Map<String, String> environment = System.getenv();
    String url = "jdbc:postgresql://" + environment.get("PGHOST") + ":" + environment.get("PGPORT") + "/ordex";
    try (Connection connection = DriverManager.getConnection(url, "ordex", environment.get("PGPASSWORD"))) {
      connection.setAutoCommit(false);
      for (String page : pages) {
        System.out.println(readPage(connection, page.split("\\|")));
      }
      connection.commit();
      checkOut(connection, Long.parseLong(environment.get("ORDER_ID")));
      try (ResultSet tables = connection.getMetaData().getTables(null, "public", "line%", new String[] {"TABLE"})) {
        require(tables.next() && tables.getString("TABLE_NAME").equals("line_items") && !tables.next());
      }
      require(connection.isValid(60) && connection.getTransactionIsolation() == Connection.TRANSACTION_READ_COMMITTED);
      try (Statement statement = connection.createStatement()) {
        statement.setQueryTimeout(1);
        statement.execute("SELECT pg_sleep(600)");
      } catch (SQLException error) {
        System.out.println(error.getSQLState());
      }
    }
  }

  static void require(boolean condition) {
    if (!condition) throw new AssertionError();
  }

  /** From the fifth execution on, the driver uses a named statement and binary results. */
  static String readPage(Connection connection, String[] fields) throws SQLException {
    Set<String> results = new HashSet<>();
    try (PreparedStatement statement = connection.prepareStatement(fields[0].replaceAll("\\$\\d", "?"))) {
      for (int index = 1; index < fields.length; index++) {
        String field = fields[index];
        statement.setObject(index, field.matches("\\d+") ? Long.valueOf(field) : field.endsWith("Z") ? OffsetDateTime.parse(field) : field);
      }
      for (int fetchSize = 0; fetchSize < 8; fetchSize++) {
        statement.setFetchSize(fetchSize);
        StringJoiner ids = new StringJoiner(",");
        try (ResultSet rows = statement.executeQuery()) {
          while (rows.next()) {
            require(rows.getTimestamp("created_at") != null);
            ids.add(Long.toString(rows.getLong(1)));
          }
        }
        results.add(ids.toString());
      }
    }
    require(results.size() == 1);
    return results.iterator().next();
  }

  static void checkOut(Connection connection, long orderId) throws SQLException {
    try (PreparedStatement order = connection.prepareStatement("INSERT INTO orders VALUES (?, 0, 0, ?, 'new', 300, ?)", new String[] {"id"});
        PreparedStatement item = connection.prepareStatement("INSERT INTO line_items VALUES (?, ?, 1, 1, 150)")) {
      order.setLong(1, orderId);
      order.setTimestamp(2, new Timestamp(System.currentTimeMillis()));
      order.setString(3, "1 Main Street");
      order.executeUpdate();
      ResultSet keys = order.getGeneratedKeys();
      require(keys.next() && keys.getLong(1) == orderId);
      for (int lineNumber = 1; lineNumber <= 2; lineNumber++) {
        item.setLong(1, orderId);
        item.setInt(2, lineNumber);
        item.addBatch();
      }
      item.executeBatch();
    }
    connection.commit();
  }
}
