# Hostile leaders and relays

What may a hostile leader or relay cost a block?
