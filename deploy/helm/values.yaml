image: tidewater:0.5.0
replicas: 3
cpu: "2"
memory: 4Gi
storage: 100Gi
storageClass: ""

# The Secret with tokens.json, a folder of certificates, and admin-token.
secret: tidewater

# Whether `helm install` founds the cluster. Turn it off afterwards if a tool renders the chart anew for each change,
# or nodes that had all lost their volumes would be founded again, empty.
found: true

# For each pod whose node has been removed, how often that has happened, such as {"4": 1}.
reuses: {}
