# Old weights, the output layer and SOAP
