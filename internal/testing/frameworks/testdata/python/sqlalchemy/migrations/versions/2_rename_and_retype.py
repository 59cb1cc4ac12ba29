import sqlalchemy as sa
from alembic import op

revision, down_revision = "2", "1"


def upgrade():
    op.rename_table("purchases", "orders")
    op.alter_column("customers", "name", new_column_name="full_name")
    op.alter_column("orders", "number", type_=sa.Integer, postgresql_using="number::integer")
    op.execute("ALTER TYPE status RENAME VALUE 'new' TO 'open'")
    with op.get_context().autocommit_block():
        op.execute("ALTER TYPE status ADD VALUE 'paid' BEFORE 'shipped'")
