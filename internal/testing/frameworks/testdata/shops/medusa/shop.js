// Runs the workflows and queries behind Medusa's API routes, from the catalog to checkouts, and writes their results.
const { appendFileSync } = require('node:fs');
const flows = require('@medusajs/medusa/core-flows');

const titles = ['Running Shoes', 'Hiking Boots', 'Leather Belt', 'Café Crème Mug'];
const paymentProvider = 'pp_system_default';

exports.default = async ({ container }) => {
  const runWorkflow = async (name, input) => (await flows[`${name}Workflow`](container).run({ input })).result;
  const recordQuery = async (options) => {
    const { data, metadata } = await container.resolve('query').graph(options);
    const rows = data.map((row) => options.fields.map((field) => row[field]));
    appendFileSync('results.txt', `${JSON.stringify([options.entity, metadata?.count, rows])}\n`);
  };

  const [channel] = await runWorkflow('createSalesChannels', { salesChannelsData: [{ name: 'Web' }] });
  const [region] = await runWorkflow('createRegions', { regions: [{ name: 'Europe', currency_code: 'eur', countries: ['de'], payment_providers: [paymentProvider] }] });
  const [location] = await runWorkflow('createStockLocations', { locations: [{ name: 'Warehouse' }] });
  await runWorkflow('linkSalesChannelsToStockLocation', { id: location.id, add: [channel.id] });
  const [profile] = await runWorkflow('createShippingProfiles', { data: [{ name: 'Parcels', type: 'custom' }] });
  const fulfillmentSet = await container.resolve('fulfillment').createFulfillmentSets({
    name: 'Delivery', type: 'shipping', service_zones: [{ name: 'Germany', geo_zones: [{ type: 'country', country_code: 'de' }] }],
  });
  for (const fulfillment of [{ fulfillment_provider_id: 'manual_manual' }, { fulfillment_set_id: fulfillmentSet.id }]) {
    await container.resolve('link').create({ stock_location: { stock_location_id: location.id }, fulfillment });
  }
  const [shipping] = await runWorkflow('createShippingOptions', [{
    name: 'Parcel', price_type: 'flat', provider_id: 'manual_manual', service_zone_id: fulfillmentSet.service_zones[0].id, shipping_profile_id: profile.id,
    type: { label: 'Parcel', description: 'Parcel', code: 'parcel' }, prices: [{ currency_code: 'eur', amount: 5 }],
  }]);
  const products = await runWorkflow('createProducts', {
    products: titles.map((title, index) => ({
      title, handle: `product-${index}`, status: 'published', shipping_profile_id: profile.id, sales_channels: [{ id: channel.id }],
      options: [{ title: 'Size', values: ['M'] }],
      variants: [{ title: 'M', sku: `SKU-${index}`, options: { Size: 'M' }, prices: [{ currency_code: 'eur', amount: 12.5 * (index + 1) }] }],
    })),
  });
  const items = await container.resolve('inventory').listInventoryItems();
  await runWorkflow('createInventoryLevels', { inventory_levels: items.map(({ id }) => ({ inventory_item_id: id, location_id: location.id, stocked_quantity: 50 })) });
  for (const q of ['ing', 'BOOTS', 'café', 'SKU-2', 'absent']) {
    await recordQuery({ entity: 'product', fields: ['title'], filters: { q }, pagination: { skip: 0, take: 3, order: { handle: 'ASC' } } });
  }

  for (let number = 1; number <= 4; number++) {
    const cart = await runWorkflow('createCart', {
      region_id: region.id, sales_channel_id: channel.id, email: `buyer${number}@example.com`, shipping_address: { address_1: 'Street 1', country_code: 'de' },
      items: [{ variant_id: products[0].variants[0].id, quantity: number }],
    });
    await runWorkflow('addToCart', { cart_id: cart.id, items: [{ variant_id: products[1 + (number % 3)].variants[0].id, quantity: 1 }] });
    await runWorkflow('addShippingMethodToCart', { cart_id: cart.id, options: [{ id: shipping.id }] });
    const collection = await runWorkflow('createPaymentCollectionForCart', { cart_id: cart.id });
    await runWorkflow('createPaymentSessions', { payment_collection_id: collection.id, provider_id: paymentProvider });
    const order = await runWorkflow('completeCart', { id: cart.id });
    if (number === 2) await runWorkflow('cancelOrder', { order_id: order.id });
  }
  await recordQuery({ entity: 'inventory_level', fields: ['stocked_quantity', 'reserved_quantity'], pagination: { skip: 0, order: { reserved_quantity: 'ASC' } } });
  for (const filters of [{}, { q: 'buyer3' }]) {
    await recordQuery({ entity: 'order', fields: ['display_id', 'email', 'status', 'total'], filters, pagination: { skip: 0, take: 3, order: { created_at: 'DESC' } } });
  }
};
