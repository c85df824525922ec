import java.math.BigDecimal;
import java.sql.*;
import java.util.*;

/** What JDBC sees. The argument is a URL. Run it with assertions on. */
public class Auditor {
    public static void main(String[] args) throws Exception {
        Connection db = DriverManager.getConnection(args[0]);
        BigDecimal lastId = new BigDecimal("18446744073709551615");

        // After five runs the driver names the statement, and asks for binary results.
        PreparedStatement find = db.prepareStatement(
            "SELECT account, amount, timestamp, time FROM entries WHERE account = ? AND id <> ?");
        for (int run = 0; run < 7; run++) {
            find.setBigDecimal(1, lastId);
            find.setString(2, "funding");
            ResultSet row = find.executeQuery();
            assert row.next() && row.getBigDecimal("account").equals(lastId);
            assert row.getLong("amount") == Long.MAX_VALUE;
            assert row.getTimestamp("time").getTime() == row.getLong("timestamp") / 1_000_000;
            assert !row.next();
        }
        assert find.getMetaData().getColumnTypeName(1).equals("numeric");

        // With a fetch size, rows come a few at a time from one open portal.
        db.setAutoCommit(false);
        db.setReadOnly(true);
        db.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
        PreparedStatement list = db.prepareStatement("SELECT balance FROM accounts WHERE id > ?");
        list.setFetchSize(2);
        list.setLong(1, 0);
        List<BigDecimal> balances = new ArrayList<>();
        for (ResultSet rows = list.executeQuery(); rows.next(); ) balances.add(rows.getBigDecimal(1));
        assert balances.size() == 7 && balances.stream().reduce(BigDecimal::add).get().signum() == 0;
        db.commit();
        db.setAutoCommit(true);

        assert names(db.getMetaData().getTables(null, "public", "%", null), "TABLE_NAME")
            .containsAll(List.of("accounts", "entries", "transfers", "ranges", "nodes"));
        assert names(db.getMetaData().getColumns(null, "public", "accounts", "%"), "COLUMN_NAME")
            .containsAll(List.of("id", "currency", "balance"));

        DatabaseMetaData about = db.getMetaData();
        assert names(about.getTypeInfo(), "TYPE_NAME").containsAll(List.of("numeric", "date", "_int8"));
        assert names(about.getVersionColumns(null, "public", "entries"), "TYPE_NAME").equals(List.of("tid"));
        for (ResultSet none : List.of(
                about.getImportedKeys(null, "public", "entries"),
                about.getExportedKeys(null, "public", "accounts"),
                about.getTablePrivileges(null, "public", "%"),
                about.getColumnPrivileges(null, "public", "entries", "%"),
                about.getFunctions(null, null, "%"),
                about.getProcedures(null, null, "%"),
                about.getUDTs(null, null, "%", null))) {
            assert !none.next();
        }

        // It makes a savepoint before each query, and releases none.
        Connection saving = DriverManager.getConnection(args[0] + "&autosave=always");
        saving.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
        saving.setAutoCommit(false);
        for (int run = 0; run < 150; run++) assert failure(saving.createStatement(), "SHOW jit").equals("none");
        assert failure(saving.createStatement(), "SELECT 1 / 0").equals("22012");
        assert saving.getTransactionIsolation() == Connection.TRANSACTION_READ_COMMITTED;

        Statement statement = db.createStatement();
        assert failure(statement, "DELETE FROM accounts").equals("25006");
        statement.setQueryTimeout(2);
        assert failure(statement, "SELECT max(value) FROM range(1000000000000000)").equals("57014");
    }

    static List<String> names(ResultSet rows, String column) throws SQLException {
        List<String> names = new ArrayList<>();
        while (rows.next()) names.add(rows.getString(column));
        return names;
    }

    static String failure(Statement statement, String sql) {
        try {
            statement.execute(sql);
            return "none";
        } catch (SQLException error) {
            return error.getSQLState();
        }
    }
}
