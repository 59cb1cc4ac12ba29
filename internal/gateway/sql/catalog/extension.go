package catalog

// PreinstalledExtensionName names the extension that every PostgreSQL database has, and so every schema dumped from one.
const PreinstalledExtensionName = "plpgsql"

// ExtensionVersions has, by name, the extensions that CREATE EXTENSION accepts without any effect, with their versions in PostgreSQL 18.
var ExtensionVersions = map[string]string{PreinstalledExtensionName: "1.0", "pg_stat_statements": "1.12", "pgcrypto": "1.4", "uuid-ossp": "1.1"}
