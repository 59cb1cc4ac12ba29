package admin

var ListDroppedFields = listDroppedFields
