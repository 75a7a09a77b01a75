# Primary keys, resolved at each read
