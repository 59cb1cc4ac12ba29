-- PostgreSQL's functions and operators, each as a query with a placeholder #type# for each argument.
WITH argument_types AS (
    SELECT oid, CASE WHEN typname IN ('anyarray', 'anycompatiblearray') THEN 'text[]' WHEN typname LIKE 'any%' THEN 'text' ELSE format_type(oid, -1) END AS name
    FROM pg_type
), calls AS (
    SELECT proretset, quote_ident(proname) || '(' || coalesce((
        SELECT string_agg('#' || name || '#', ', ' ORDER BY position)
        FROM unnest(proargtypes::oid[]) WITH ORDINALITY arguments (oid, position)
        JOIN argument_types ON argument_types.oid = CASE WHEN position = pronargs AND provariadic <> 0 THEN provariadic ELSE arguments.oid END
    ), '') || ')' AS call
    FROM pg_proc
    UNION
    SELECT false, concat('(', '#' || left_type.name || '# ', oprname, ' #', right_type.name, '#)')
    FROM pg_operator LEFT JOIN argument_types left_type ON left_type.oid = oprleft JOIN argument_types right_type ON right_type.oid = oprright
)
SELECT CASE WHEN proretset THEN 'SELECT count(*) FROM ' ELSE 'SELECT ' END || call FROM calls ORDER BY 1
