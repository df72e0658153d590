# Secondary indexes
