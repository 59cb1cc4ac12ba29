"""An order-history service on Django. The third migration, which changes most columns, is generated from the models."""

import os
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

import django

os.environ["DJANGO_SETTINGS_MODULE"] = "settings"
django.setup()

from django.contrib.postgres.aggregates import ArrayAgg
from django.contrib.postgres.expressions import ArraySubquery
from django.core.management import call_command
from django.core.paginator import Paginator
from django.db import IntegrityError, connection, transaction
from django.db.models import Count, Exists, F, OuterRef, Prefetch, Sum
from django.db.models.functions import JSONObject, Lower, TruncMonth
from shop.models import Customer, Line, Order, Product

START = datetime(2024, 1, 1, tzinfo=UTC)


def migrate():
    call_command("migrate")
    call_command("makemigrations", name="current", interactive=False)
    call_command("migrate")
    call_command("makemigrations", check=True)


def reflect():
    tables = [name for name in connection.introspection.table_names() if name.startswith("shop_")]
    call_command("inspectdb", *tables)
    with connection.cursor() as cursor:
        for table in tables:
            for name, constraint in sorted(connection.introspection.get_constraints(cursor, table).items()):
                # PostgreSQL 18 lists NOT NULL as constraints, and adds casts to a definition.
                constraint.pop("definition")
                if not name.endswith("_not_null"):
                    print(name, constraint)


def load_rows():
    customers = Customer.objects.bulk_create(Customer(email=f"User{i}@example.com", full_name=f"User {i}") for i in range(8))
    products = Product.objects.bulk_create(
        Product(sku=f"p{i}", price=i + 0.5, stock=20, tags=["sale", "new", "gift"][: i % 4]) for i in range(6)
    )
    orders = Order.objects.bulk_create(
        Order(
            customer=customers[i % 7],
            number=100 + i,
            status=["open", "paid", "shipped"][i % 3],
            details={"gift": i % 4 == 0, "address": {"city": f"City {i % 5}"}},
            created_at=START + timedelta(days=i),
        )
        for i in range(70)
    )
    Line.objects.bulk_create(
        Line(order=order, product=products[(order.number + i) % 6], quantity=1 + i) for order in orders for i in range(order.number % 4)
    )
    customers[0].wishes.add(*products[:2])


def list_numbers(orders):
    return [order.number for order in orders]


def read_pages():
    customer = Customer.objects.alias(key=Lower("email")).get(key="user0@example.com")
    history = customer.orders.select_related("customer").prefetch_related("lines__product")
    for page in Paginator(history, 4):
        print([(order.number, sorted((line.product.sku, line.quantity) for line in order.lines.all())) for order in page])
    newest = Prefetch("orders", Order.objects.all()[:3], to_attr="newest")
    for each in Customer.objects.prefetch_related(newest, "wishes").order_by("email"):
        print(each.full_name, list_numbers(each.newest), sorted(product.sku for product in each.wishes.all()))
    lines = Line.objects.filter(order=OuterRef("pk")).order_by("quantity")
    print(list(customer.orders.values_list("number", ArraySubquery(lines.values(json=JSONObject(sku="product__sku", count="quantity"))))[:3]))
    print(list_numbers(Order.objects.filter(~Exists(lines), status="open").order_by("created_at").iterator(chunk_size=2)))
    print(list_numbers(Order.objects.filter(details__gift=True, details__address__city__icontains="y 0", details__has_key="address")))
    print(list_numbers(Order.objects.filter(details__contains={"gift": True}, created_at__date__gte="2024-03-01")))
    for lookup in {"tags__contains": ["new"]}, {"tags__overlap": ["gift", "x"]}, {"tags__len": 0}, {"tags__1": "new"}, {"tags__0_1": ["sale"]}:
        print(list(Product.objects.filter(**lookup).order_by("sku").values_list("sku", "tags")))
    revenue = Sum(F("lines__quantity") * F("lines__product__price"))
    report = Order.objects.values(month=TruncMonth("created_at")).annotate(revenue=revenue, statuses=ArrayAgg("status", distinct=True))
    print(list(report.order_by("month")))


def check_out(number):
    try:
        with transaction.atomic():
            product = Product.objects.select_for_update().get(sku="p0")
            customer, _ = Customer.objects.get_or_create(email=f"Buyer{number % 3}@example.com")
            order = customer.orders.create(number=number, created_at=START)
            order.lines.create(product=product, quantity=1)
            Product.objects.filter(pk=product.pk).update(stock=F("stock") - 1)
        return True
    except IntegrityError:
        return False
    finally:
        connection.close()


def write_rows():
    with ThreadPoolExecutor(8) as executor:
        print(sum(executor.map(check_out, range(1000, 1030))), Product.objects.get(sku="p0").stock)
    try:
        Customer.objects.create(email="USER1@example.com")
    except IntegrityError as error:
        print(error.__cause__.diag.constraint_name)
    with transaction.atomic():
        claimed = list(Order.objects.select_for_update(skip_locked=True).filter(status="open").order_by("-created_at")[:2])
        for order in claimed:
            order.status, order.details = "paid", {"claimed": order.number}
        Order.objects.bulk_update(claimed, ["status", "details"])
    Product.objects.bulk_create([Product(sku="p1", price=1, stock=1, tags=["a b"])], update_conflicts=True, unique_fields=["sku"], update_fields=["tags"])
    print(list_numbers(claimed), Product.objects.get(sku="p1").tags, Customer.objects.filter(email__startswith="User1").delete())
    print(list(Order.objects.values_list("status").annotate(Count("id")).order_by("status")))
    call_command("flush", interactive=False)
    print(Order.objects.exists())


migrate()
reflect()
load_rows()
read_pages()
write_rows()
