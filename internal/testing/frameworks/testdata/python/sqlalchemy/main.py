"""An order-history service on SQLAlchemy. Alembic generates the third migration from the models."""

import os
from argparse import Namespace
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

from alembic import command
from alembic.config import Config
from models import Base, Customer, Line, Order, Product, Status
from sqlalchemy import MetaData, create_engine, delete, func, inspect, make_url, select, true, tuple_, update
from sqlalchemy.dialects.postgresql import aggregate_order_by, insert
from sqlalchemy.exc import IntegrityError
from sqlalchemy.orm import Session, joinedload, selectinload, subqueryload

START = datetime(2024, 1, 1, tzinfo=UTC)
engine = create_engine(make_url(os.environ["DATABASE_URL"]).set(drivername="postgresql+psycopg"), pool_pre_ping=True)


def migrate():
    config = Config(attributes={"engine": engine}, cmd_opts=Namespace(quiet=True))
    config.set_main_option("script_location", "migrations")
    command.upgrade(config, "head")
    command.revision(config, "match models", autogenerate=True, rev_id="3")
    command.upgrade(config, "head")
    # This raises unless the reflected schema equals the models.
    command.check(config)


def reflect():
    metadata, inspector = MetaData(), inspect(engine)
    metadata.reflect(engine)
    print(inspector.get_enums())
    for name in sorted(metadata.tables):
        print(name, inspector.get_columns(name), inspector.get_pk_constraint(name), inspector.get_foreign_keys(name), sep="\n")
        print(inspector.get_unique_constraints(name), inspector.get_check_constraints(name))
        print([(index["name"], index["unique"], index["column_names"], index.get("column_sorting")) for index in inspector.get_indexes(name)])


def load_rows(session):
    customers = [Customer(email=f"User{i}@example.com", full_name=f"User {i}") for i in range(8)]
    products = [Product(sku=f"p{i}", price=i + 0.5, stock=20, tags=["sale", "new", "gift"][: i % 4]) for i in range(6)]
    session.add_all(customers + products)
    for i in range(70):
        lines = [Line(product=products[(i + k) % 6], quantity=1 + k) for k in range(i % 4)]
        details = {"gift": i % 4 == 0, "address": {"city": f"City {i % 5}"}}
        created_at = START + timedelta(days=i)
        session.add(Order(customer=customers[i % 7], number=100 + i, status=Status(1 + i % 3), details=details, created_at=created_at, lines=lines))


def read_history(session):
    customer = session.scalars(select(Customer).where(func.lower(Customer.email) == "user0@example.com")).one()
    page = history = select(Order).where(Order.customer == customer).order_by(Order.created_at.desc(), Order.id.desc()).limit(4)
    for load in selectinload, joinedload, subqueryload:
        orders = session.scalars(page.options(load(Order.lines).joinedload(Line.product))).unique().all()
        print(repr(customer.country), [(order.number, order.status, [line.product.sku for line in order.lines]) for order in orders])
        page = history.where(tuple_(Order.created_at, Order.id) < (orders[-1].created_at, orders[-1].id))


def read_reports(session):
    rank = func.row_number().over(partition_by=Order.customer_id, order_by=Order.created_at.desc())
    ranked = select(Order.number, rank.label("rank")).subquery()
    newest = select(Order.number, Order.status).where(Order.customer_id == Customer.id).order_by(Order.created_at.desc()).limit(2).lateral()
    documents = func.json_agg(aggregate_order_by(func.json_build_object("number", newest.c.number, "status", newest.c.status), newest.c.number))
    month = func.to_char(Order.created_at, "YYYY-MM").label("month")
    for query in (
        select(ranked).where(ranked.c.rank <= 2).order_by(ranked.c.number),
        select(Customer.email, documents).join(newest, true()).group_by(Customer.id).order_by(Customer.email),
        select(Order.number).where(Order.status == Status.open).order_by(Order.created_at).offset(2).limit(3),
        select(Order.number).where(Order.details["address"]["city"].astext == "City 0", Order.details.contains({"gift": True})).order_by(Order.number),
        select(Product.sku, Product.tags[2:3]).where(Product.tags.contains(["new"]), Product.tags.any_() == "sale").order_by(Product.sku),
        select(month, Order.status, func.count()).where(Order.status > Status.open).group_by(month, Order.status).order_by(month, Order.status),
        select(Customer.email).where(~Customer.orders.any()),
    ):
        print(session.execute(query).all())


def check_out(number):
    try:
        with Session(engine) as session, session.begin():
            buyer = insert(Customer).values(email=f"USER{number % 10}@example.com", full_name="Buyer")
            buyer = buyer.on_conflict_do_update(index_elements=[func.lower(Customer.email)], set_={"full_name": buyer.excluded.full_name})
            customer_id = session.scalar(buyer.returning(Customer.id))
            product = session.scalars(select(Product).filter_by(sku="p0").with_for_update()).one()
            product.stock -= 1
            session.add(Order(customer_id=customer_id, number=number, lines=[Line(product=product, quantity=1)]))
        return True
    except IntegrityError:
        return False


def change_rows(session):
    sold_out = update(Product).filter_by(stock=0).values(tags=func.array_append(Product.tags, "sold out"))
    print(session.execute(sold_out.returning(Product.sku, Product.tags)).all())
    session.execute(delete(Customer).filter_by(full_name="Buyer"))
    print(session.scalar(select(func.count()).where(Order.number >= 1000)))


migrate()
reflect()
for step in load_rows, read_history, read_reports:
    with Session(engine) as session, session.begin():
        step(session)
with ThreadPoolExecutor(8) as executor:
    print(sum(executor.map(check_out, range(1000, 1030))))
with Session(engine) as session, session.begin():
    change_rows(session)
Base.metadata.drop_all(engine)
print(inspect(engine).get_table_names(), inspect(engine).get_enums())
