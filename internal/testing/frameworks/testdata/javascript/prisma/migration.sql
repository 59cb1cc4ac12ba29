CREATE SCHEMA IF NOT EXISTS "public";
CREATE TYPE "Status" AS ENUM ('NEW', 'PAID');
CREATE TABLE "Customer" ("id" SERIAL NOT NULL, "email" TEXT NOT NULL, CONSTRAINT "Customer_pkey" PRIMARY KEY ("id"));
CREATE TABLE "Product" (
    "id" SERIAL NOT NULL, "name" TEXT NOT NULL, "stock" INTEGER NOT NULL, "tags" TEXT[],
    CONSTRAINT "Product_pkey" PRIMARY KEY ("id")
);
CREATE TABLE "Order" (
    "id" SERIAL NOT NULL, "customerId" INTEGER NOT NULL, "number" INTEGER NOT NULL, "status" "Status" NOT NULL DEFAULT 'NEW',
    "details" JSONB NOT NULL, "createdAt" TIMESTAMP(3) NOT NULL DEFAULT CURRENT_TIMESTAMP,
    CONSTRAINT "Order_pkey" PRIMARY KEY ("id")
);
CREATE TABLE "LineItem" (
    "orderId" INTEGER NOT NULL, "productId" INTEGER NOT NULL, "price" DECIMAL(65,30) NOT NULL,
    CONSTRAINT "LineItem_pkey" PRIMARY KEY ("orderId", "productId")
);
CREATE UNIQUE INDEX "Customer_email_key" ON "Customer"("email");
CREATE UNIQUE INDEX "Order_number_key" ON "Order"("number");
CREATE INDEX "Order_customerId_number_idx" ON "Order"("customerId", "number");
ALTER TABLE "Order" ADD CONSTRAINT "Order_customerId_fkey" FOREIGN KEY ("customerId") REFERENCES "Customer"("id") ON DELETE RESTRICT ON UPDATE CASCADE;
ALTER TABLE "LineItem" ADD CONSTRAINT "LineItem_orderId_fkey" FOREIGN KEY ("orderId") REFERENCES "Order"("id") ON DELETE CASCADE ON UPDATE CASCADE;
ALTER TABLE "LineItem" ADD CONSTRAINT "LineItem_productId_fkey" FOREIGN KEY ("productId") REFERENCES "Product"("id") ON DELETE RESTRICT ON UPDATE CASCADE;
