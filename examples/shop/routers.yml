http:
  routers:
    shop: { rule: "PathPrefix(`/key/`)", service: shop@http }
