// Installs an unmodified Vendure, and prints the results of its GraphQL APIs through search and checkout.
const vendure = require('@vendure/core');
const { populateInitialData } = require('@vendure/core/cli');
const { setTimeout } = require('node:timers/promises');

// The default logger writes to standard output.
const ignore = () => {};
const logger = { error: console.error, warn: console.error, info: ignore, verbose: ignore, debug: ignore };

const products = [
  ['Running Shoes', 'Light shoes for runners who run on roads', 8900],
  ['Hiking Boots', 'Waterproof leather boots, not made for running', 14900],
  ['Leather Belt', 'A belt of Italian leather', 2900],
  ['Café Crème Mug', "The barista's favourite: 0.3 l, dishwasher-safe", 1200],
];

function createClient(url) {
  let token;
  return async (query, variables) => {
    const headers = { 'content-type': 'application/json', ...(token && { authorization: `Bearer ${token}` }) };
    const response = await fetch(url, { method: 'POST', headers, body: JSON.stringify({ query, variables }) });
    token = response.headers.get('vendure-auth-token') ?? token;
    const { data, errors } = await response.json();
    if (errors) throw new Error(`${query}: ${JSON.stringify(errors)}`);
    return Object.values(data)[0];
  };
}

async function printResult(client, query, variables) {
  console.log(JSON.stringify(await client(query, variables)));
}

async function waitForJobs(admin) {
  for (;;) {
    const { items } = await admin('{ jobs(options: {filter: {state: {notEq: "COMPLETED"}}}) { items { state error } } }');
    if (items.length === 0) return;
    const failed = items.find((job) => job.state === 'FAILED');
    if (failed) throw new Error(failed.error);
    await setTimeout(200);
  }
}

async function createCatalog(admin) {
  for (const [index, [name, description, price]] of products.entries()) {
    const { id } = await admin('mutation ($input: CreateProductInput!) { createProduct(input: $input) { id } }',
      { input: { translations: [{ languageCode: 'en', name, description, slug: `product-${index}` }] } });
    await waitForJobs(admin);
    await printResult(admin, 'mutation ($input: [CreateProductVariantInput!]!) { createProductVariants(input: $input) { id sku priceWithTax } }',
      { input: [{ productId: id, sku: `SKU-${index}`, price, stockOnHand: 50, translations: [{ languageCode: 'en', name }] }] });
    await waitForJobs(admin);
  }
  await admin('mutation { reindex { id } }');
  await waitForJobs(admin);
}

async function searchCatalog(client) {
  for (const term of ['run', 'leather', 'leather boots', 'shoe', 'café', 'SKU-2', "barista's", 'absent', 'the']) {
    for (const groupByProduct of [false, true]) {
      await printResult(client, 'query ($input: SearchInput!) { search(input: $input) { totalItems items { sku score } facetValues { count } } }',
        { input: { term, groupByProduct, sort: { price: 'ASC' } } });
    }
  }
}

async function checkOut(shop, number) {
  await shop(`mutation { addItemToOrder(productVariantId: 1, quantity: ${number}) { __typename } }`);
  await shop(`mutation { addItemToOrder(productVariantId: ${2 + (number % 3)}, quantity: 1) { __typename } }`);
  await shop(`mutation { setCustomerForOrder(input: {emailAddress: "buyer${number}@example.com", firstName: "Buyer", lastName: "Number${number}"}) { __typename } }`);
  await shop('mutation { setOrderShippingAddress(input: {streetLine1: "Street 1", countryCode: "DE"}) { __typename } }');
  const [method] = await shop('{ eligibleShippingMethods { id } }');
  await shop(`mutation { setOrderShippingMethod(shippingMethodId: [${method.id}]) { __typename } }`);
  await shop('mutation { transitionOrderToState(state: "ArrangingPayment") { __typename } }');
  const order = await shop('mutation { addPaymentToOrder(input: {method: "card", metadata: {}}) { ... on Order { state totalWithTax } } }');
  if (order.state !== 'PaymentSettled') throw new Error(`checkout ${number} ended with ${JSON.stringify(order)}`);
  console.log(JSON.stringify(order));
}

async function main() {
  const app = await vendure.bootstrap({
    logger,
    apiOptions: { hostname: '127.0.0.1', port: 0 },
    authOptions: { tokenMethod: 'bearer' },
    dbConnectionOptions: { type: 'postgres', url: process.env.DATABASE_URL, synchronize: true },
    paymentOptions: { paymentMethodHandlers: [vendure.dummyPaymentHandler] },
    plugins: [vendure.DefaultJobQueuePlugin.init({}), vendure.DefaultSearchPlugin.init({ indexStockStatus: true })],
  });
  await populateInitialData(app, {
    defaultLanguage: 'en', defaultZone: 'Europe', countries: [{ name: 'Germany', code: 'DE', zone: 'Europe' }], collections: [],
    taxRates: [{ name: 'Standard', percentage: 19 }], shippingMethods: [{ name: 'Parcel', price: 500 }],
    paymentMethods: [{ name: 'Card', handler: { code: 'dummy-payment-handler', arguments: [{ name: 'automaticSettle', value: 'true' }] } }],
  });
  await app.get(vendure.JobQueueService).start();
  const url = await app.getUrl();
  const admin = createClient(`${url}/admin-api`);
  await admin('mutation { login(username: "superadmin", password: "superadmin") { __typename } }');
  await createCatalog(admin);
  await searchCatalog(createClient(`${url}/shop-api`));
  await searchCatalog(admin);
  for (let number = 1; number <= 4; number++) await checkOut(createClient(`${url}/shop-api`), number);
  await printResult(admin, '{ productVariants(options: {sort: {sku: ASC}}) { items { sku stockOnHand stockAllocated } } }');
  for (const filter of [{}, { customerLastName: { contains: 'ber3' } }]) {
    await printResult(admin, 'query ($options: OrderListOptions) { orders(options: $options) { totalItems items { state total customer { emailAddress } } } }',
      { options: { filter, sort: { orderPlacedAt: 'DESC' }, take: 3 } });
  }
  await app.close();
}

main().then(() => process.exit());
