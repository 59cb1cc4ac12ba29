package shop

import "strconv"

var (
	givenNames  = [8]string{"Amara ", "Bruno ", "Chen ", "Dalia ", "Emeka ", "Freya ", "Goran ", "Hana "}
	familyNames = [8]string{"Okafor ", "Lindqvist ", "Moreau ", "Tanaka ", "Novak ", "Haddad ", "Silva ", "Kowalski "}
	materials   = [8]string{"Walnut ", "Copper ", "Linen ", "Ceramic ", "Bamboo ", "Steel ", "Wool ", "Glass "}
	articles    = [8]string{"desk lamp ", "teapot ", "bookend ", "planter ", "tray ", "wall clock ", "stool ", "basket "}
	categories  = [8]string{"lighting", "kitchen", "office", "garden", "dining", "decor", "furniture", "storage"}
	streets     = [8]string{
		" Harbor View Road, Apartment ", " Old Orchard Lane, Apartment ", " Kingfisher Street, Building ", " Station Approach, Suite ",
		" North Meadow Avenue, Unit ", " Silver Birch Close, Flat ", " Observatory Boulevard, Unit ", " Lower Mill Terrace, Suite ",
	}
	cities = [8]string{
		", Port Ellison, OR ", ", Millbrook Falls, VT ", ", East Carraway, TX ", ", Lake Windham, MN ",
		", Fort Abernathy, CO ", ", New Tolland, CT ", ", Santa Lorena, CA ", ", West Pemberton, NJ ",
	}
)

// AppendShippingAddress appends orders.shipping_address, which has about 60 bytes.
func (t *OrderTraits) AppendShippingAddress(buffer []byte) []byte {
	hash := mix(t.hash)
	buffer = appendDigits(buffer, hash)
	buffer = append(buffer, streets[hash>>16%8]...)
	buffer = appendDigits(buffer, hash>>20)
	buffer = append(buffer, cities[hash>>36%8]...)
	return append(appendDigits(buffer, hash>>40), '1'+byte(hash>>56%8))
}

// appendDigits appends four digits made from the low 16 bits, without strconv's divisions.
func appendDigits(buffer []byte, bits uint64) []byte {
	return append(buffer, '1'+byte(bits%8), '0'+byte(bits>>4%8), '2'+byte(bits>>8%8), '0'+byte(bits>>12%8))
}

// AppendCustomerName appends customers.name, which is unique.
func (s *Shop) AppendCustomerName(buffer []byte, customerID int64) []byte {
	hash := s.hashCustomer(customerID)
	buffer = append(append(buffer, givenNames[hash%8]...), familyNames[hash>>3%8]...)
	return strconv.AppendInt(buffer, customerID, 10)
}

// AppendCustomerEmail appends customers.email.
func (s *Shop) AppendCustomerEmail(buffer []byte, customerID int64) []byte {
	return append(strconv.AppendInt(append(buffer, "customer"...), customerID, 10), "@example.com"...)
}

// AppendProductName appends products.name, which is unique.
func (s *Shop) AppendProductName(buffer []byte, productID int64) []byte {
	hash := s.hashProduct(productID)
	buffer = append(append(buffer, materials[hash%8]...), articles[hash>>3%8]...)
	return strconv.AppendInt(buffer, productID, 10)
}

// GetProductCategory returns products.category.
func (s *Shop) GetProductCategory(productID int64) string {
	return categories[s.hashProduct(productID)>>3%8]
}
