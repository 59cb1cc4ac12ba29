import enum
from datetime import datetime
from decimal import Decimal

from sqlalchemy import CHAR, BigInteger, CheckConstraint, DateTime, ForeignKey, Identity, Index, Numeric, String, Text, func
from sqlalchemy.dialects.postgresql import ARRAY, JSONB
from sqlalchemy.orm import DeclarativeBase, Mapped, mapped_column, relationship


class Base(DeclarativeBase):
    pass


class Status(enum.Enum):
    open = 1
    paid = 2
    shipped = 3


class Customer(Base):
    __tablename__ = "customers"
    id: Mapped[int] = mapped_column(primary_key=True)
    email: Mapped[str] = mapped_column(String(100))
    full_name: Mapped[str] = mapped_column(Text)
    country: Mapped[str] = mapped_column(CHAR(3), server_default="US")
    orders: Mapped[list["Order"]] = relationship(back_populates="customer", order_by="Order.created_at.desc()", passive_deletes=True)
    __table_args__ = (Index("customer_email", func.lower(email), unique=True),)


class Product(Base):
    __tablename__ = "products"
    id: Mapped[int] = mapped_column(BigInteger, Identity(), primary_key=True)
    sku: Mapped[str] = mapped_column(unique=True)
    price: Mapped[Decimal] = mapped_column(Numeric(10, 2))
    stock: Mapped[int] = mapped_column(CheckConstraint("stock >= 0", name="in_stock"), comment="Units on hand")
    tags: Mapped[list[str]] = mapped_column(ARRAY(Text), server_default="{}")


class Order(Base):
    __tablename__ = "orders"
    id: Mapped[int] = mapped_column(BigInteger, primary_key=True)
    customer_id: Mapped[int] = mapped_column(ForeignKey("customers.id", ondelete="CASCADE"))
    number: Mapped[int] = mapped_column(unique=True)
    status: Mapped[Status] = mapped_column(server_default="open")
    details: Mapped[dict] = mapped_column(JSONB, server_default="{}")
    created_at: Mapped[datetime] = mapped_column(DateTime(timezone=True), server_default=func.now())
    customer: Mapped[Customer] = relationship(back_populates="orders")
    lines: Mapped[list["Line"]] = relationship(order_by="Line.quantity", cascade="all, delete-orphan")
    __table_args__ = (
        Index("order_history", customer_id, created_at.desc()),
        Index("open_orders", created_at, postgresql_where=status == "open"),
    )


class Line(Base):
    __tablename__ = "lines"
    order_id: Mapped[int] = mapped_column(ForeignKey("orders.id", ondelete="CASCADE"), primary_key=True)
    product_id: Mapped[int] = mapped_column(ForeignKey("products.id"), primary_key=True)
    quantity: Mapped[int]
    product: Mapped[Product] = relationship()
