headroom_module(fix_codec hr_csv)
