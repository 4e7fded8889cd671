headroom_module(node
    hr_cluster
    hr_disk
    hr_journal
    hr_prices
    hr_risk
    hr_venue
)
