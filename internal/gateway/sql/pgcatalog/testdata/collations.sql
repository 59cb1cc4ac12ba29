SELECT collname, collprovider, collcollate, collctype, colllocale, collicurules FROM pg_collation WHERE collname IN ('C', 'POSIX') AND collencoding IN (-1, pg_char_to_encoding(getdatabaseencoding())) ORDER BY 1;
SELECT pg_char_to_encoding('utf-8'), pg_char_to_encoding('none');
