import java.nio.ByteBuffer;
import java.sql.*;
import org.postgresql.PGConnection;
import org.postgresql.replication.*;

/** Copies a table and follows it with pgJDBC's replication API. It uses the catalogs and functions that Debezium's source does. */
public class Connector {
    static final String[] PROBES = {
        "SHOW wal_level",
        "SELECT rolreplication, CAST(array_position(ARRAY(SELECT g.rolname FROM pg_auth_members JOIN pg_roles g ON roleid = g.oid WHERE member = r.oid), 'x')"
            + " AS BOOL) IS TRUE FROM pg_roles r WHERE pg_has_role('ordex', oid, 'member')",
        "SELECT CASE pg_is_in_recovery() WHEN 't' THEN '0'::xid8 ELSE pg_current_xact_id() END",
        "SELECT CASE pg_is_in_recovery() WHEN 't' THEN pg_last_wal_receive_lsn() ELSE pg_current_wal_lsn() END",
        "SELECT typelem, typbasetype, typtypmod, typcategory, e.values FROM pg_type"
            + " LEFT JOIN (SELECT enumtypid AS id, array_agg(enumlabel ORDER BY enumsortorder) AS values FROM pg_enum GROUP BY id) e ON oid = id",
        "SELECT DISTINCT ON (typname) typname, typinput = 'array_in'::regproc, typtype FROM pg_type LEFT JOIN (SELECT oid AS id, i FROM pg_namespace JOIN"
            + " (SELECT i, (current_schemas(false))[i] AS nspname FROM generate_series(1, array_upper(current_schemas(false), 1)) s(i)) p USING (nspname)) n"
            + " ON id = typnamespace ORDER BY typname, i, oid",
        "SELECT puballtables, schemaname, tablename FROM pg_publication JOIN pg_publication_tables USING (pubname)",
        "SELECT relreplident, reltuples::bigint, (SELECT min(split_part(indexrelid::regclass::text, '.', 2)) FROM pg_index WHERE indisreplident) FROM pg_class",
    };

    public static void main(String[] arguments) throws Exception {
        Connection connection = DriverManager.getConnection(arguments[0]);
        Statement statement = connection.createStatement();
        for (String probe : PROBES) {
            if (!statement.executeQuery(probe).next()) throw new AssertionError("no rows: " + probe);
        }
        Connection replication = DriverManager.getConnection(arguments[0] + "&replication=database&preferQueryMode=simple&assumeMinServerVersion=9.4");
        PGReplicationConnection api = replication.unwrap(PGConnection.class).getReplicationAPI();
        statement.execute("INSERT INTO items VALUES (1)");
        replication.createStatement().execute("CREATE_REPLICATION_SLOT \"other\"  LOGICAL pgoutput ");
        ReplicationSlotInfo slot = api.createReplicationSlot().logical().withSlotName("connector").withOutputPlugin("pgoutput").make();
        statement.execute("UPDATE items SET code = 1");

        connection.setAutoCommit(false);
        statement.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '" + slot.getSnapshotName() + "'");
        statement.execute("SET lock_timeout = 10000; LOCK TABLE public.items IN ACCESS SHARE MODE");
        for (ResultSet rows = statement.executeQuery("SELECT id FROM items WHERE code IS NULL"); rows.next();) System.out.println("copied " + rows.getInt(1));
        connection.setAutoCommit(true);

        try (PGReplicationStream stream = api.replicationStream().logical().withSlotName("connector").withStartPosition(slot.getConsistentPoint())
                .withSlotOption("proto_version", 1).withSlotOption("publication_names", "shop").withSlotOption("messages", true).start()) {
            for (char type = 0; type != 'C';) {
                ByteBuffer message = stream.read();
                System.out.print(type = (char) message.get());
            }
            System.out.println();
            stream.setFlushedLSN(stream.getLastReceiveLSN());
            stream.forceUpdateStatus();
            PreparedStatement query = connection.prepareStatement(
                "SELECT * FROM pg_replication_slots WHERE slot_name = ? AND database = ? AND confirmed_flush_lsn >= ?::pg_lsn");
            query.setString(1, "connector");
            query.setString(2, "ordex");
            query.setString(3, stream.getLastFlushedLSN().asString());
            while (!query.executeQuery().next()) Thread.sleep(10);
        }
        api.dropReplicationSlot("connector");
    }
}
