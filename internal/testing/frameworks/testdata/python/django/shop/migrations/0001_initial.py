from django.contrib.postgres.fields import ArrayField
from django.db import migrations, models


def create_model(model_name, **fields):
    return migrations.CreateModel(model_name, [("id", models.AutoField(primary_key=True)), *fields.items()])


def add_first_order(apps, schema_editor):
    customer = apps.get_model("shop", "Customer").objects.create(email="First@example.com", name="First", fax="1")
    apps.get_model("shop", "Order").objects.create(customer=customer, number="1", created_at="2020-01-01T00:00Z")


class Migration(migrations.Migration):
    atomic = False
    operations = [
        create_model("Customer", email=models.EmailField(), name=models.CharField(max_length=50), fax=models.CharField(max_length=20, db_index=True)),
        create_model(
            "Product",
            sku=models.CharField(max_length=10, unique=True),
            price=models.IntegerField(),
            stock=models.PositiveIntegerField(),
            tags=ArrayField(models.CharField(max_length=10), default=list),
        ),
        create_model(
            "Order",
            customer=models.ForeignKey("Customer", models.CASCADE, related_name="orders"),
            number=models.CharField(max_length=10, unique=True),
            created_at=models.DateTimeField(),
        ),
        migrations.RunPython(add_first_order, migrations.RunPython.noop),
    ]
