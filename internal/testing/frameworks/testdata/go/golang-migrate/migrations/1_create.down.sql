DROP TABLE purchases, customers;
