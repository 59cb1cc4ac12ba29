import sqlalchemy as sa
from alembic import op
${imports}

revision, down_revision = ${repr(up_revision)}, ${repr(down_revision)}


def upgrade():
    ${upgrades}
