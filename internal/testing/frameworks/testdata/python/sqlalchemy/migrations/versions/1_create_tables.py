import sqlalchemy as sa
from alembic import op

revision, down_revision = "1", None


def upgrade():
    op.create_table(
        "customers",
        sa.Column("id", sa.Integer, primary_key=True),
        sa.Column("email", sa.String(50)),
        sa.Column("name", sa.String(50), nullable=False),
        sa.Column("fax", sa.Text, index=True),
    )
    op.create_table(
        "purchases",
        sa.Column("id", sa.BigInteger, primary_key=True),
        sa.Column("customer_id", sa.Integer, sa.ForeignKey("customers.id"), nullable=False),
        sa.Column("number", sa.Text, nullable=False),
        sa.Column("status", sa.Enum("new", "shipped", name="status"), nullable=False, server_default="new"),
    )
    op.execute("INSERT INTO customers (email, name) VALUES ('First@example.com', 'First')")
    op.execute("INSERT INTO purchases (customer_id, number) SELECT id, '1' FROM customers")
