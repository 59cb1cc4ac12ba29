from django.contrib.postgres.fields import ArrayField
from django.db import models
from django.db.models import Q
from django.db.models.functions import Lower, Now


class Customer(models.Model):
    email = models.EmailField()
    full_name = models.TextField()
    joined_at = models.DateTimeField(db_default=Now())

    class Meta:
        constraints = [models.UniqueConstraint(Lower("email"), name="customer_email")]


class Product(models.Model):
    sku = models.CharField(max_length=20, unique=True)
    price = models.DecimalField(max_digits=10, decimal_places=2)
    stock = models.PositiveIntegerField()
    tags = ArrayField(models.CharField(max_length=20), default=list)
    wished_by = models.ManyToManyField(Customer, related_name="wishes")


class Order(models.Model):
    customer = models.ForeignKey(Customer, models.CASCADE, related_name="orders")
    number = models.BigIntegerField(unique=True)
    status = models.CharField(max_length=10, default="open", db_comment="open, paid or shipped")
    details = models.JSONField(default=dict)
    created_at = models.DateTimeField()

    class Meta:
        ordering = ["-created_at", "-id"]
        indexes = [
            models.Index(fields=["customer", "-created_at", "-id"], name="order_history"),
            models.Index(fields=["created_at"], condition=Q(status="open"), name="open_orders"),
        ]


class Line(models.Model):
    order = models.ForeignKey(Order, models.CASCADE, related_name="lines")
    product = models.ForeignKey(Product, models.PROTECT)
    quantity = models.SmallIntegerField()

    class Meta:
        unique_together = [("order", "product")]
        constraints = [models.CheckConstraint(condition=Q(quantity__gt=0), name="line_quantity")]
